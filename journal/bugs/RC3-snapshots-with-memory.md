# RC3: a machine that returns from a snapshot with its memory can lose a write

Status: a limit.

The manual admitted it, and the simulator confirms it. A write is on the leader and on B, while C is cut off. B returns with its disk and its witness from before, and the leader dies before B hears from it. B and C then elect, and the write is gone.

**Why no more is possible.** Every byte that B and C hold is what it would be had B been paused before the write, and a pause must not cost a partition its majority. The files' birth times come back too.
A hypervisor can tell its guest, by the machine's generation id, but that could not be tested here.

**What narrows it.** A leader that lives on notices, as in `TestAMachineThatWentBackWithItsWitnessHelpsNoShorterLogToWin`. A backup that has the write holds the ledger.
With a [lasting witness](../lasting-witness.md) outside the snapshot, B stops before it votes, as in `TestAWitnessStopsAMachineThatWentBackWithItsMemory`.
