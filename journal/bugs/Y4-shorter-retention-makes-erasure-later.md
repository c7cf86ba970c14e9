# Y4: a shorter retention makes erasure later

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. The fix of J12 caused it. With 5 s left of 20, `--shorten` to 19 s put the erasure off by 14 s.

The second close counted as a change of the task, from which the period runs. It no longer does. Comparing deadlines was the other cure, but needs a clock that can be trusted.

Test: the last transcript of `internal/server/ledger/testdata/scenarios/closing.txt`. It costs nothing.
