# I43: with one replica, a directory that was moving from or to a removed node elects nobody

Status: a limit, with a way out.

A developer (a model) found it in about 1 of 1,000 simulated recoveries with `--replicas 1`. The directory's newest copy is from the fraction of a second in which two nodes must agree, and one of those has been removed since.
It is fixed where the removed node runs, and open where that node is gone.

**Cause.** Nobody heeded the removed node. The cure of [I11](../I11-only-copy-stays-on-a-removed-node.md) takes it back, but needs the directory.

**Fix.** While a search has found the directory on a removed node, the directory's shard heeds that node, and waits for its word. The directory elects, and takes it back. This is only for one replica, where no voter is ever excused.

**Wrong guess.** Heeding it was not enough. `--restored` still counted as a vouch without its word, which it then superseded, again and again.

**What is left.** The cure of [I32](../I32-restored-copy-waits-for-two-removed-nodes.md), going on without the node, was ruled out: its copy may be one entry further, and a sole voter, so both would serve. [Salvage](../../salvage.md) the folders that are left, which needs no leader. That very moment is too short to catch on real nodes, so no test salvages it.

**Tests.** `TestADirectoryThatWasMovingFromOrToARemovedNodeElects` failed without the fix, in 12 of its 24 cases.
