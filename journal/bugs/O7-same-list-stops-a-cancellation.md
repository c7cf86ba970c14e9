# O7: sending a list again stops a cancellation

Status: fixed.

An independent tester (a model) sent a list that kept two FOUND rooms, closed one trip with cancellation, and sent the list again. The room's cancellation was dropped.

**Cause.** A list looks its claims up afresh and sends their present versions, which turns off the ledger's guard against a repeat. `kept` of a CANCELLING claim means that it cannot be undone.

**Fix.** Checking a list reads its tasks' histories. A row whose outcome a person has already recorded for the claim is left alone, whatever the note or the key.

**Test.** "a list that is sent again does not stop a cancellation that has begun since" in `test/console/moved.test.js`.

**Cost.** One read of the history for each task with a row that is not IN_DOUBT.
