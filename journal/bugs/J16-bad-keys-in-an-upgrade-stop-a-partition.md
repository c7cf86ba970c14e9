# J16: Bad blocks of keys on every replica stop a partition in the upgrade from the first release

Status: open in part, as the last paragraph says. Before that: a limit, with a way out.

The manual admits this, and a model that read it listed it.

A hole in format 1's keys is a range of names. Format 2 scatters those by hash, so the hole becomes one over the whole partition, and no replica can mend another that has one too. The records are still on disk.

A cure is possible. The migration would keep the hole as a range of old names, and a peer would answer for it by scanning its keys for those names. `mend.Assembly` takes a task's keys to lie
inside the range that it mends, so it would need a second order of keys, for this one upgrade.

It was weighed again and left, with no attempt. It changes how holes are stored and mended on every node, for one upgrade from the oldest release. A mistake there would pass a lost task for a new one, where today nothing is answered wrongly.

**The way out** is now [salvage](../salvage.md), which needs no backup. It reads past the holes, and lost nothing in `TestReleasedFoldersThatStopTheUpgradeAreSalvaged`.

**Still open.** A partition stops in the upgrade from 0.1.0, though its records are on disk. The trigger: Bad blocks of keys on every replica. It has no failing test yet.
