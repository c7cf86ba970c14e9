# FA1: A member's old process makes a second majority

Status: fixed.

An independent tester, a model, froze a node and rebuilt it under its name and address. It then woke the old process and let one peer reach it.
Between 11 and 209 acknowledged grants were forgotten and granted again.

The cause: peers accepted any process of a member. Now each start that needs its peers' word takes a higher number, and peers store the highest before they
answer. [old-processes.md](../old-processes.md) has the design and the wrong guesses.

`TestAFrozenNodeThatWakesBesideItsSuccessorLosesNothing` shows it on real nodes, and `internal/rigs/sim/double_test.go` in the simulator. The random runs have such
processes too, and find three planted bugs in the numbering. The tester's seven scenarios all hold, with 5,158 and 14,558 grants kept in the two under load.

The cost: a second process that is started by mistake takes its node's vote away until all other voters answer.

## Two seeds that raised the level early

On the first code with this fix, seeds 92416344 and 92519857 failed with "the level is 3 before every member has known it". In both, the old process was
restarted, every other voter answered it, and it ran the next release. It was then the latest start by every rule. The same messages would come from a cluster whose operator had
stopped the successor and put the old machine back, and there the level must rise. So no cluster can pass that check, and the check was wrong.

The simulator now counts a double's release as its member's only while that double is the one that was vouched for last. With the rule on who may tell its level
taken out, `TestAnUpgradedOldProcessRaisesNoLevel` still fails. What is left is in the manual's limits: the successor stops, says why, and loses nothing.
