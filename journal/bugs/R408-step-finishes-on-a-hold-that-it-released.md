# R408: step finishes on a hold that it released

Status: fixed.

A model tester found it. A step holds 900, finds no room, releases the hold, sends a mail and fails. Its retry is handed that hold. Its first hotel is STALE, so it books its second. In TypeScript and Go it finishes with nothing held or listed. That breaks C18. 0.7.0 was right.

**Cause.** The mail hides the rollback from `hasRolledBack` in `misled.go`. After a caught STALE, only Python's `Finish` still requires the hold.

Test: `test/finds/new-rules/step_finishes_on_a_hold_that_it_released.py`.

**Fix.** A rollback is known by its sale, whatever the attempt does afterwards.

**Test.** R408 in `retrace.txt`.
