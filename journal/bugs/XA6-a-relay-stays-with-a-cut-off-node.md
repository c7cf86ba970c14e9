# XA6: a relay's unary calls stay with a node that is cut off

Status: fixed.

A model tester cut one node off from its peers. 342 of 342 calls through the relay failed in 70 s.

**Cause.** Only the stream turned away from a node that answered `unavailable`.

**Fix.** Unary calls do so too.

**Test.** `TestARelaysUnaryCallsLeaveANodeThatFails`.
