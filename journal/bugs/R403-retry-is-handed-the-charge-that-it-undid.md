# R403: retry is handed the charge that it undid

Status: fixed.

A model tester found it. A step charges, finds no room, cancels the charge and raises. Its retry is handed the refunded charge, and is STALE at the hotel. That breaks C18. 0.7.0 was right.

**Cause.** `retrace` in `retrace.go` took a rollback for part of the step's path.

**Fix.** Commit 291740c3, after which the script passes.

Test: `test/finds/new-rules/retry_is_handed_the_charge_that_it_undid.py`.

That fix guessed at a rollback. The caller now [states it](../rollback.md), and so does the script.
