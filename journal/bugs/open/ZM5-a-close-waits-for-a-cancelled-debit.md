# ZM5: a close that cancels waits while a cancelled debit is pending

Status: open.

One of the Python cases began to fail: `task close --cancel` had not returned after 90 s, although all was undone at the provider. It may wait for days. `--no-wait` returns at once.

**Cause.** By reading, and not by bisecting: [YC9](../YC9-a-refunded-pending-charge-fails-unlisted.md)'s fix checks a cancelled charge until it is final, and the close waits for those checks.

**The fix stays,** since the old bug was wrong money that nothing listed. No cure has been tried.

**Test.** `test/cases/python/close_meets_pending_and_dead_amendment.py`.
