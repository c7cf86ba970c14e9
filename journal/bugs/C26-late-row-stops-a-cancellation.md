# C26: a list's row that came too late stops a cancellation when it is sent again

Status: fixed.

An independent tester (a model) sent `kept` for a room that a retry had just adopted, closed the trip with cancellation, and sent the list again. The cancellation was dropped.

**Cause.** The fix of [O7](O7-same-list-stops-a-cancellation.md) knows only rows that were recorded.

**Fix.** A row's own `kept` never reaches a CANCELLING claim, nor its `exists` one that has gone. The operator chooses those in the dialog.

**Test.** "a list's kept stops no cancellation" in `test/console/moved.test.js`.
