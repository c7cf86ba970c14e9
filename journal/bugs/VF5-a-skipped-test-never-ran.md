# VF5: a skipped test never ran

Status: fixed.

The project's journal admitted this, and a model that read it listed it. The scene of [I43](open/I43-directory-was-moving-from-a-removed-sole-voter.md) needed a flag that nothing passed.

**Fix.** It is now `TestKnownI43ADirectoryThatWasMovingToANodeThatIsGoneElects`, with the tag `known`, and still fails.
The ordinary `TestADirectoryThatWasMovingToAnAbsentNodeWaitsForIt` demands that nothing serves without that node, and that the cluster recovers when it returns.
