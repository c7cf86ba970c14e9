# journal/bugs/K506: another refund makes an unquoted one good

Status: fixed.

A model tester found it on real nodes. A refund's `amount` function raised, and the step finished once it had made another refund.

**Cause.** A406's fix recorded the failure with only its slot.

**Fix.** It is recorded with its purpose and key.

**Test.** `test_made_good.py` and `unquoted.test.ts`.
