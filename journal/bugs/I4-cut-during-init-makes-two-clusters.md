# I4: a cut during `init` makes two clusters

Status: fixed.

An independent tester (a model) cut the link between two sites just after `init` had its backing, and ran `init` again at the other site. Both clusters began attempts of one step.

**Cause.** A node dropped its backing once the founder had been silent for 4 s, and forgot silent nodes that were not in `--join`. The backers then founded a smaller cluster.
There was a second way: a cut just before the bid, with a majority on one side and the `--join` nodes on the other. Each side had a majority of the members that it counted.

**Fix.** A backer keeps its word, and keeps greeting the founder, until that withdraws or restarts with no cluster. A bid also needs a majority of its `--join` addresses, which both sides share.

**Cost.** If the founder is lost for good in the middle of `init`, the other nodes must be restarted, and `init` says so. Backing was kept in memory so that this worked,
which left [I40](I40-cut-during-init-with-restarts-or-other-joins.md).

**Tests.** `TestNodesThatBackedASilentFounderCreateNoOtherCluster` and `TestAMajorityThatIsCutOffFromItsJoinAddressesCreatesNoCluster`.
