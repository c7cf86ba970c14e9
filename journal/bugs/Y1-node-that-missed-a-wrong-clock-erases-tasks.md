# Y1: a node that missed its peers' wrong clocks erases tasks early

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. One node was down while both others' clocks were 8 days behind. It came back, and erased
their closed tasks a week early.

**Cause.** Each node kept its own gaps ([J27](J27-wrong-clock-erases-task-early.md)), and this one saw that week really pass. One that was only cut off would even close its peers' gaps.

**Fix.** A forward step of the agreed time, at a node that may have led, is now a *step* (`clock/steps.go`). So is a restart that makes up for an earlier step back. Pings carry the steps, every node stores
them, and no peer's word closes one. Time in which a node hears under half of its neighbours is a gap too. I did not put gaps in the log: that needs a level, and a leader that lives to log them.

**Tests.** `TestANodeThatMissedItsPeersWrongClocksErasesNothing` and `TestTimeThatANodeSawPassAloneDoesNotCount` failed without the fix.

**Cost.** One node's step delays erasure at all nodes, by its length and at most by one retention period. So does an outage of a majority. Nodes of 0.3.0 neither tell nor learn steps.

It left [Y24](Y24-clock-corrected-in-two-restarts.md).
