# P210: a new charge drops a failed refund

Status: fixed.

A model tester found it. A refund of 80 was declined, the charge was replaced, and the step finished with no refund.

**Cause.** The SDK let any new sale make a failed refund good.

**Fix.** A Finish carries the failed call's purpose, key and sale, and the ledger judges it from what stands (`made_good.go`).

**Test.** `test_a_step_finishes_only_if_the_bank_owes_no_failed_follow_up` in `sdk/python/tests/test_caught_failures.py`.
