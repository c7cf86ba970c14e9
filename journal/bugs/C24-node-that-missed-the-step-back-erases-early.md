# C24: a node that was down when the clocks went back erases tasks early

Status: fixed.

A tester (a model) found it while trying to break the fix of [Y24](Y24-clock-corrected-in-two-restarts.md). 0.4.0 had it too. The node started with a slow clock after a long absence, so its own time had never gone back. It took the
correction for an outage, and a third node had seen that stretch pass.

**Fix.** Pings say from where the time has gone back, and every node keeps the latest.

**Cost.** That of Y24 now falls on every node.

**Test.** `TestANodeThatWasDownWhenTheTimeWentBackNotesItsCorrection`.
