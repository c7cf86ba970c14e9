# I12: most of the directory's voters have no replica

Status: open.

The simulator found it in 1 of 600 recoveries, once [I7](I7-restored-nodes-wait-for-each-other.md) was fixed. It has not been shown on real nodes. After `--restored` from copies of different moments, the directory elects nobody.

**Cause.** Its newest surviving membership has two voters whose copies hold no replica of it, and the newest copy of the directory does not list them. So they open none, and cannot vote.

No fix has been tried. A restored node could open an empty replica when a candidate asks for its vote, but must not keep one that an old candidate has asked for. Until then, restore a backup.

Test: take 489 of `go test ./internal/rigs/sim -run CopiesFromBetweenDrains -takes 98`.
