# single_copy_reads_hang_after_move

Status: fixed.

An independent tester (a model) found it in d979f05. With one replica, reads hung after a move.

A read waited for a heartbeat's answer, and a lone voter sends none. It is now confirmed without one.

Test: `TestReadsGoOnWhenAGroupOfOneReplicaMoves` in `internal/rigs/sim/catchup_test.go`.
