# L205: retention keeps memory short

Status: fixed.

A model tester found it on real nodes. After a crowd had made nodes of 512 MiB short of memory, no new work began for 30 s, while retention ran with no rests.

**Cause.** The pacer heard of overload only with a committed write. With every new task shed, it took the node for idle.

**Fix.** The pacer hears of a shortage in every tick, and gives jobs their least share. Retention closes no task of a partition that is shedding for memory.

**Test.** `TestANodeThatShedsEveryWriteForMemoryIsNotTakenForIdle`.

**What is left.** This is a likely cause of the stall of 20 million tasks in [pacing](../pacing.md). That case has not been run again.
