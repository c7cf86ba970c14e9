# TA2: a finished step of one call answers another priced or wrapped call

Status: fixed.

A model tester found three ways past [MO2](MO2-a-step-of-one-call-is-handed-another-calls-receipt.md). Each second delivery sent nothing, and was handed the first one's receipt.

| First delivery | Second | Fix |
| --- | --- | --- |
| Charges the room's total to a Visa | Charges it to an Amex, with a tip | The Begin compares all of a priced call but its amount, in all three SDKs. |
| Charges 300 through a decorator | Charges 450 | `call` refuses a wrapper in its first run, unless the step has an `input`. |
| Refunds Ann 80 | Refunds Bob 80 under the same key | The ledger compares a follow-up's slot. |

Looking through a decorator was rejected, since one that changes its arguments would make every equal delivery DIFFERS.
A Go effect may not have both a `Request` and a `Price` that gives another, for the same reason.

A request that is itself worked out from the needs, and a call whose options raise an error, were left to [TD1](TD1-a-finished-step-answers-a-call-for-another-effect.md).

**Tests.** `finished_call.txt` among the ledger's scenarios, `test_one_call.py`, `doubts.test.ts` and `TestStepsOfOneCall`.
