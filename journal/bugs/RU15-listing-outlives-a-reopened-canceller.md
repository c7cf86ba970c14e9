# RU15: STEP_DIED stays after both steps have run again

Status: fixed.

Seed 8555925 of test/model found it. A cancelled room was listed because its maker had stopped. The listing passed to its canceller, which had been reopened and had stopped too. That step's next Begin did not end it.

**Cause.** A reopened step starts with no cancellations, so it did not find the claim. A note now names the step.

Test: `rare.txt` among the ledger's scenarios.
