# DK1: Disks that fill together stop the cluster, and every restart

Status: fixed.

A model that studied the cluster's failures found it. All three nodes exited within a second of each other, and could not open their folders until an operator made room. No metric had warned of it.

Nodes now keep a reserve and a ballast, and a write that finds no room waits; see [full-disks.md](../full-disks.md).

Tests: `test/failures/full_disk.py`, which failed before, and `no_room_at_all.py` beside it; `TestDisksThatFillTogetherRefuseNewWorkAndFinishTheOld`; `TestChangesThatFindNoRoomWaitAndLoseNothing`.
