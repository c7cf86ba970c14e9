# B4: an import after a restore revives a cancelled booking

Status: fixed.

An independent tester (a model) imported a booking, cancelled it, backed up and restored. The same file then recorded the booking again, since the token
that is derived from a row depends on the cluster's id.

[H1](H1-second-import-revives-cancelled-room.md) has the cause, the fix, the tests and the cost. A derivation without the cluster's id would not have helped
imports that are stored already.
