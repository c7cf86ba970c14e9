# U708: a second run leaves a slot shut

Status: fixed.

A model tester found it on real nodes. A charge was disputed in a first run of `reconcile`. The second recorded its addition, its cancellation and its successor, and the slot stayed shut. It came with the fix of O710.

**Cause.** The addition inherited the dispute, but not the token that had caused it.

**Fix.** That token is looked for in all the sale's parts.

**Test.** `TestADisputeEndsThoughItsSaleHasHadAnotherPart` and `test/finds/new-limits/second_run_leaves_a_slot_shut.py`.
