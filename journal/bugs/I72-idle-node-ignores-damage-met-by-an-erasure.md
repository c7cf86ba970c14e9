# I72: an idle node ignores damage that a round of erasure has met

Status: fixed.

A tester (a model) left it as a lead. With no client writes, the node logged nothing, did not mend the file, and did not finish the round.

**Cause.** The store had failed in the background, which only its next write reported.

**Fix.** A running round looks for that failure at each tick, and the node opens its folder again.

**Test.** `TestDamageThatARoundMeetsEndsAnIdleNodesRun` failed without the fix.
