# A510: a restarted async tool adds its fee twice

Status: fixed.

A model tester found it. An async tool appends a fee of 20 to its argument, and then reads `grant.token`. The nodes pause for a second. The card pays 340, and the ledger has 320. sdk.md now says that such a tool runs again. That breaks K43, K70. 320b17fc does not have it.

**Cause.** `Restarts.run` in `_restart.py` runs the tool again on the objects that its first run has changed. No retry after a crash would see those.

**Script.** `test/finds/new-approvals/restarted_tool_adds_its_fee_twice.py`

**Fix.** As for A501.

**Test.** The script, and `test_a_tool_adds_its_fee_once_across_a_hiccup` in sdk/python/tests/test_held_loop.py. Against the SDK from before the fix, it pays 340.
