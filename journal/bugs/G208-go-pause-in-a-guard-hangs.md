# G208: a pause in a Go guard hangs

Status: fixed.

A model tester found it. `Pause` in a `Before` never returned.

**Cause.** It waited for all calls, the guard's own among them.

**Fix.** Neither it nor a release waits for a call that is in its guard.

**Test.** `aPauseInAGuardKeepsItsNotesAndItsAmount` in `client/approval_test.go`.
