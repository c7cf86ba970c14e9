# I40: a cut during `init` makes two clusters if nodes restart, or have another `--join`

Status: fixed.

The fix of [I4](I4-cut-during-init-makes-two-clusters.md) admitted both. A developer (a model) staged them on six real nodes behind proxies. Each time, two clusters began attempts of one step.

**Cause.** A backing was kept in memory. And a bid counted only its own node's `--join`, so it passed over a silent address that another member had been given.

**Fix.** A backer stores its word before it shows it. A bid needs a majority of every member's `--join` addresses, so two clusters share no member. A greeting names a silent `--join` address,
and `init` waits for that too. So no node of one cluster can have a node of the other in `--join`.

**Wrong guess.** Asking every member for its backing was simpler, but two tests rightly expect `init` to outlast a minority that has just fallen silent.

**Cost.** A mistyped address in any node's `--join` now stops `init`, which names it.
If the founder is lost for good in the middle of `init`, the others' folders, which hold nothing yet, must be emptied. Nodes of 0.4.0 keep their old rules.

**What no node can tell.** Two groups of nodes, neither of which names the other in `--join`, look like two clusters that were meant. A node whose folder is emptied forgets its bid or its backing.

**Tests.** `TestBackersThatRestartCreateNoOtherCluster`, `TestABackingCountsOnlyOnceItIsStored` and `TestSitesWithTheirOwnJoinListsCreateOneCluster` failed without the fix, and the scripts pass with it.
