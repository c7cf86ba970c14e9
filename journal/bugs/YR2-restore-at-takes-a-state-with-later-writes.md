# YR2: `restore --at` takes a state with later writes

Status: fixed.

A model tester stopped two partitions in turn. A state was kept with the time of one and the later writes of the others, so a restore to before an erasure lacked 10 trips of 10.

**Cause.** The fix of [YO6](YO6-restore-at-takes-later-writes.md) judged only the latest manifest.

**Fix.** Each state is judged so too, and one whose partitions are that far apart is kept only if no better has come for two spacings.

**Test.** `TestNoStateIsKeptOrTakenWhosePartitionsAreFarApart`.
