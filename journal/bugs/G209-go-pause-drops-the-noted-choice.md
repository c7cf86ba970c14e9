# G209: a pause in Go drops a noted choice

Status: fixed.

A model tester found it. The run with the yes found no decision, and booked another hotel.

**Cause.** `Pause` did not journal the notes.

**Fix.** It does.

**Test.** `aPauseInAGuardKeepsItsNotesAndItsAmount` in `client/approval_test.go`.
