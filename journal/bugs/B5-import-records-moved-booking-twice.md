# B5: an import records a moved booking twice

Status: fixed.

An independent tester (a model) amended a booking to other nights, restored a backup, and imported the first call without its token. The booking then
stood twice, since an import was compared only with claims that still held its slot.

[H1](H1-second-import-revives-cancelled-room.md) has the fix, the tests and the cost.
