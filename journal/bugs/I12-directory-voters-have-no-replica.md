# I12: most of the directory's voters have no replica

Status: fixed.

The simulator found it in 1 of 600 recoveries, once [I7](I7-restored-nodes-wait-for-each-other.md) was fixed. It has not been shown on real nodes. After `--restored` from copies of different moments, the directory elected nobody.

**Cause.** Its newest surviving membership had two voters whose copies held no replica of it, and the newest copy of the directory did not list them. So they opened none, and could not vote.
As in [I11](I11-only-copy-stays-on-a-removed-node.md), a search had found the group, and could not tell those who had to know.

**Fix.** While a directory that has been found has no leader, its replicas tell its voters so. One with no replica opens an empty one, if its copy has the plan that was searched. That is given up like any other once it is not listed.

**Test.** `TestTheDirectoryElectsThoughNoCopyListsMostOfItsVoters` stages it, and failed without the fix.
