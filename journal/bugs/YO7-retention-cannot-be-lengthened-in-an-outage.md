# YO7: a retention period cannot be lengthened while a partition is down

Status: fixed.

A model tester ran `retention set 90d --yes` in an outage. Its preview failed, and the short period went on erasing.

**Cause.** The preview needs every partition.

**Fix.** With `--yes`, a longer period with the same units has none.

**Test.** `TestARetentionPeriodIsLengthenedWhileAPartitionIsDown`.
