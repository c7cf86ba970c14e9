# SC1: One slow dial makes a peer far

Status: fixed.

A peer whose machine was busy during one dial was taken for a distant one for as long as that connection lasted. Its data then went over up to 19 [lanes](../far-links.md), which shared no packets. No answer was wrong. It was found by reading.

**Cause.** The kernel's least round trip was read once, just after the handshake, when it rested on a few samples.

**Fix.** Each later reading counts too, and one under 10 ms makes the peer near again.

**Test.** `TestAPeerThatWasOnlySlowDuringTheDialIsNearAgain`.
