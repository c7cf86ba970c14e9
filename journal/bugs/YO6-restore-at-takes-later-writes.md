# YO6: `restore --at` takes writes from after that time

Status: fixed.

A model tester had a backup follow with two nodes of six down, and erased ten trips. A restore to a time before that lacked them all.

**Cause.** The backup's time is that of its slowest partition, and stood still. The latest manifest passed for one of that time.

**Fix.** It does so only if none of its partitions is over 2 s later. Otherwise the last earlier state is taken.

**Test.** `TestRewindPassesOverAManifestWithLaterWrites`.
