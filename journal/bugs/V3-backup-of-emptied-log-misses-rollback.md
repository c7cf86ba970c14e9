# V3: a backup of an emptied log misses a rollback

Status: fixed.

An independent tester, a model, found it. A first backup was taken of a quiet partition whose log an erasure had emptied. Older disks were put back, and rooms were booked. The next backup exited with 0, and lacked some of them.

A position at the start of a log has no entry, so it had no checksum, and only its term was compared. Now such a position counts only while the same leader leads. At any other
time the backup compares all tasks. [B1](B1-backup-joins-two-histories.md) has the design and its cost.

`TestAnEmptiedLogDoesNotPassForTheSameHistory` in test/backup shows it.
