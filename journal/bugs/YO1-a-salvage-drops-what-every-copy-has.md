# YO1: a salvage drops what every copy has

Status: fixed.

A model tester salvaged six folders and a backup, after a partial loss and its hold. All 20 trips lost even the rooms that every copy had, and their exclusive slots went to rivals.

**Cause.** The hold had fenced attempts that the backup saw finish, so the copies disagreed. The history was cut where the disagreeing piece began, which was its start.

**Fix.** Both histories are followed to their ends, and [one is kept](YO8-a-salvage-prefers-the-history-that-was-given-up.md). The task is still closed and named.

**Test.** `TestOfTwoCopiesThatDisagreeTheOneWithTheLastCallIsKept`.
