# K302: hold makes a declined charge good

Status: fixed. Found by a model tester.

A step catches the decline of its charge of 300, and then only holds 1. It finishes with its room unpaid, and nothing is listed. All three SDKs.

**Cause.** `madeGood` in `ledger/requires.go` takes any later effect in the slot for the failed call, whatever its purpose.

**Script.** `test/finds/clients/hold_makes_a_declined_charge_good.py`

**Fix.** The SDKs send a failed charge's purpose, and an effect that is only held does not make it good.

**Test.** `aHoldDoesNotMakeADeclinedChargeGood` in `client/approval_test.go`, and its like in Python and TypeScript.
