# Y9: a label that was left at an address stalls an upgrade

Status: fixed.

`TestReleasedNodesBesideNewOnes` found it, in about one run of six, after the fix of J8. Two upgraded nodes served nothing until the third was upgraded too.

An earlier cluster had left its label in `/dev/shm`, without its witness. The old release made a new witness there, and keeps no label. The new one then found another ctime,
took the witness for a copy, and waited for word from every voter. The first guess, the new wait for a peer's clock, was wrong.

A label now casts doubt only on the log that it names. The cause was found by reading, and the failing run's files were gone; with the fix, 18 of 18 runs passed.

Test: `TestALabelThatIsLeftOfAnotherLogCastsNoDoubt` in `internal/server/storage`. It costs nothing.
