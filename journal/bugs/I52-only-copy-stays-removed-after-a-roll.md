# I52: the only copy stays on a removed node if the directory's node is upgraded last

Status: fixed.

A tester (a model) found it while trying to break the fix of [I11](I11-only-copy-stays-on-a-removed-node.md).

**Cause.** A directory of 0.4.0 listed the removed node, but did not take it back. The placement then fitted, so nobody asked again.

**Fix.** The directory takes back any removed member that it lists, with every entry that it judges, and not only when it lists one.

**Wrong guess.** Waiting for level 4 cannot work: the holder's empty replica keeps the level from rising.

**Tests.** `TestARemovedSoleHolderThatAnEarlierReleaseListedServesAgain` failed without the fix. `TestARemovedSoleHolderThatIsAlreadyListedIsTakenBack` checks only the rule, and not when it runs.
The tester's script, with real nodes of 0.4.0, passes.
