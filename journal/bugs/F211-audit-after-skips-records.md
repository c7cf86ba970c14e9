# F211: audit after skips records

Status: fixed.

An independent tester (a model) found it in b9761348. After a restore, `audit --after` skipped new records.

**Cause.** Records were numbered from 1 again. **Fix.** They keep their ids, and from level 6 a new id is at least its Unix time in milliseconds.

**Test.** `TestARecordMadeAfterARestoreHasAHigherIDThanAnyBefore`.
