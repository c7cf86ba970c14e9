# XA2: a relay's unary calls stay with a silent node

Status: fixed.

A model tester dropped the packets to one node. 44 of 44 calls through the relay timed out in 90 s.

**Cause.** Those calls were not counted as owed, so the watchdog never looked at their link.

**Fix.** They are counted, and the link is probed meanwhile, since a unary call has no heartbeat.

**Test.** `TestARelaysUnaryCallsLeaveANodeThatFails`. `TestAUnaryCallThroughARelayMayWaitLongAtItsNode` keeps a slow answer from passing for silence.
