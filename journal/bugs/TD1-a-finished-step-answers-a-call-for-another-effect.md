# TD1: a finished step of one call answers a call for another effect

Status: fixed.

A model tester found it on real nodes. A step charged for Ann's room. A second delivery, for Bob's room, was handed that receipt, and Bob's stayed unpaid. `amends`, `replaces`, accounts and `exclusive` were not compared either.
[TA2](TA2-a-finished-step-answers-another-priced-or-wrapped-call.md) had left two more ways: a request that is worked out from the needs, and a call with bad arguments.

**Fix.**

- The ledger compares those terms. A room stands for the one that it has replaced, so a job that looks up what stands is still the same job.
- A step of one call whose request comes from its needs is refused in its first run, unless it has an `input` or keeps. Pricing it again on the needs as they were would take a second Begin in three SDKs, and a correction of an amount would still refuse an equal job.
- A call that cannot be worked out, or that the ledger finds invalid, gets its error and not the receipt, unless its step has an `input`.

**Tests.** `finished_call.txt` among the ledger's scenarios, `test_one_call.py`, `doubts.test.ts` and `TestStepsOfOneCall`.
