# I52: the only copy stays on a removed node if the directory's node is upgraded last

Status: fixed.

A tester (a model) found it while trying to break the fix of [I11](I11-only-copy-stays-on-a-removed-node.md).

**Cause.** A directory of 0.4.0 listed the removed node, but did not take it back. The placement then fitted, so nobody asked again.

**Fix.** The removed node's word is passed on only from level 4.

**Test.** `TestARemovedNodeWithTheOnlyCopyWaitsForTheUpgrade`.
