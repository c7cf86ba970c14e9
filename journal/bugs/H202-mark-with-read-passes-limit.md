# H202: a Mark with read passes a limit

Status: fixed.

A model tester found it on real nodes. An unread claim of 100 was raised to 900, past a limit of 300.

**Cause.** `read` says that the call may have left, and was believed although the claim was unread.

**Fix.** It is believed only once the claim has been read.

**Test.** `TestNothingGetsPastALimit` in `internal/server/ledger`.
