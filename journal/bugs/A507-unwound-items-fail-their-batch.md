# A507: a slow ledger fails the items of an async batch

Status: fixed.

A model tester found it. An async batch uses `gather(..., return_exceptions=True)`, and the nodes pause for a second as its items read `grant.token`. No item is sent, and the step is UNMET. That breaks K30, K60. 320b17fc does not have it.

**Cause.** `gather` returns `TokenIsLate` as each item's answer, so `Restarts.run` in `_restart.py` does not run the tool again.

**Script.** `test/finds/new-approvals/unwound_items_fail_their_batch.py`

**Fix.** No tool is run again. [SP2](open/SP2-token-holds-up-the-event-loop.md) has another cure.

**Test.** The script, and `test_a_batch_sends_each_item_once_across_a_hiccup` in sdk/python/tests/test_held_loop.py. Against the SDK from before the fix, its idempotent case leaves a seat in doubt.
