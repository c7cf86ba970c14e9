# P211: another call makes a guard's no good

Status: fixed.

A model tester found it. A guard refused a capture, the step repeated its hold, and it finished unpaid.

**Cause.** A guard's refusal was recorded with no purpose or key.

**Fix.** A Finish carries the failed call's purpose, key and sale, and the ledger judges it from what stands (`made_good.go`).

**Test.** `test_a_step_finishes_only_if_the_bank_owes_no_failed_follow_up` in `sdk/python/tests/test_caught_failures.py`.
