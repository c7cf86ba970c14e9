# S203: mending takes time by the square of the damage

Status: fixed.

A model tester found it on real nodes. A node that had lost 140 MiB of history files mended 2% of 800,000 tasks in 90 s.

**Cause.** For each 512 holes, all the others were read from the store, sorted and copied.

**Fix.** A replica with over 20,000 holes asks for a snapshot, and mends only if none comes. Each round of mending looks only at the holes near its keys.

**Test.** `TestManyHolesAskForASnapshotAndAreMendedIfNoneComes`.

**What is left.** All holes are still held in memory.
