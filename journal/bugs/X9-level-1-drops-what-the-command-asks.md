# X9: level 1 drops parts of what the new command asks

Status: fixed.

An independent tester (a model) imported rooms with no amount into a half-upgraded cluster. They cost 0 for good, unlisted, and a charge was priced from that. At the old node,
`claims --state found` listed claims in doubt.

**Cause.** That of [X1](X1-half-upgraded-import-drops-terms.md). Its first fix let an unknown amount or request pass on purpose, since 0.2.0 takes such imports. That was wrong: this release promises more of them.

**Fix.** Both need level 2, at the node and in the command. `claims --state` asks for the level too.

**Tests.** `TestAFieldThatAnOldLeaderWouldDropNeedsItsLevel`, and `import_terms.txt`, whose import of no amount at level 1 is now refused. Only the tester's script runs `claims --state` against an old node.

**Cost.** Until the last node is upgraded, the new command imports only effects whose amount and request are given. The command of 0.2.0 works as before.
