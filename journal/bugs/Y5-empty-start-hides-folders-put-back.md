# Y5: a start on an empty folder hides that an old one was put back

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. Two nodes were started on empty folders, and then on older copies, with no reboot.
There was no hold, and 10 of 10 committed slots were granted again.

The empty folder's log took the witness over, so the old log passed for another cluster's. The witness's sums are now kept, under the log's id, while
another log has it. They can contradict the log on its return, and never vouch for it. One slot for the last log would not survive two empty starts.

Test: `TestOnlyAnOlderCopyOfTheSameLogIsContradicted` in `internal/server/storage`. It costs a page of `/dev/shm` for each replaced folder, until a reboot.
