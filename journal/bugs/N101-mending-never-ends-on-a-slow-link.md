# N101: mending never ends on a slow link, and status sends the operator to a restore

Status: fixed.

A tester (a model) found it in 0.6.0, with 48 partitions over 8 Mbit/s. Every damaged replica asked for a page at once, and threw it away when it was late. A timeout counted as "no copy".

**Fix.** Replicas take turns, and only silence counts; see [bulk-data.md](../bulk-data.md). `status` says that no replica has a good copy only if every running peer has answered. A node with no replica now answers too.

Tests: `TestManyDamagedReplicasMendOverSlowLinksAndNothingCrossesTwice` and `TestAPeerThatRunsAndHasNotAnsweredMayHaveAGoodCopy`.
