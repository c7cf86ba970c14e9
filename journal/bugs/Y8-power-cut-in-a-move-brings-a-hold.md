# Y8: a power cut during a move brings a needless hold

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. The fix of J7 caused it. Two voters' last writes were torn during a move, and the partition was held.

The move's newcomer is empty, and counted as a disk that had lost data. Only voters count now. The simulator's check of such holds had also become
looser than the one it replaced, and is as strict again.

Test: "a newcomer is empty" in `internal/server/replica/refetch/sought_test.go`. It costs nothing.
