# K520: a logged claim counts as read

Status: fixed.

A model tester found it. A TypeScript cancel logged its claim as JSON and undid only the last part. It was believed.

**Cause.** Copying or serializing the claim ran the getter of `amended`.

**Fix.** Only a use of the list's contents counts.

Tests: "a cancel that only logs its claim" in `approvals.test.ts`.
