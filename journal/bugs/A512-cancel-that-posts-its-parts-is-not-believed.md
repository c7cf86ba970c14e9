# A512: a cancel that posts its parts is not believed

Status: fixed.

A model tester found it. A TypeScript cancel sent `claim.amended` as JSON, and its step was told KEPT.

**Cause.** K520's fix counted no serialization of the list as a use.

**Fix.** Only serializing the whole claim does not count. That cannot be told from logging it, so such a cancel must say `coversAmendments`.

Tests: "a cancel that posts its parts is believed" in `approvals.test.ts`.
