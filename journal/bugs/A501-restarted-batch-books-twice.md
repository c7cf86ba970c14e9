# A501: a restarted async batch books a seat twice

Status: fixed.

A model tester found it. An async batch at a lookup provider books its items with `gather`. Each sets `grant.charged`, reads `grant.token` and sends once. The nodes pause for a second. One seat is sent twice. That breaks K1, K30. 320b17fc does not have it.

**Cause.** `Restarts.run` in `_restart.py` runs the tool again while the tasks of its first run go on. Both runs share the grants, and get the token.

**Script.** `test/finds/new-approvals/restarted_batch_books_twice.py`

**Fix.** No tool is run again. [SP2](open/SP2-token-holds-up-the-event-loop.md) has another cure.

**Test.** The script, and `test_a_batch_sends_each_item_once_across_a_hiccup` in sdk/python/tests/test_held_loop.py. Against the SDK from before the fix, its lookup case sends a seat twice.
