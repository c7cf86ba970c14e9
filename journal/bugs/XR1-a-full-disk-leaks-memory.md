# XR1: one full disk leaks memory until no task begins

Status: fixed.

A model tester filled one disk of three. That node's heap grew steadily, and once it was short of memory every partition refused every new task. With `--memory 256MiB` that took 38 s.

**Cause.** Each answer to a heartbeat brought an empty append, and the follower kept each reply until a sync that did not come. The leaders heeded the memory of any member that answered pings.

**Fix.** A replica drops messages whose answers wait for the log once its node's backlog is over a bound. A member that [cannot store](../can-store.md) is not heeded while the others are a majority.

**Test.** `TestADiskThatStaysFullHoldsLittleMemory` and `TestADiskThatStaysFullStopsNoTaskWhenItsNodeIsShortOfMemory`, each with a planted bug.
