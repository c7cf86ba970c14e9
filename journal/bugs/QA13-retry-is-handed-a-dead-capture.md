# QA13: a retry is handed a capture that its step has cancelled

Status: fixed. No release had it.

An independent tester (a model) had a step capture a hold, cancel the payment and fail. Its retry was told that the capture was done, and finished with nothing paid.

**Cause.** The fix of [QA4](QA4-retry-repeats-a-follow-up.md) handed a retry any follow-up of a sale that its step had gone on to cancel.

**Fix and cost.** Only refunds and releases are handed so, since those stay true. A capture or an addition is UNMET until the step makes a new sale.

**Test.** `rolled_back.txt` among the ledger's scenarios.
