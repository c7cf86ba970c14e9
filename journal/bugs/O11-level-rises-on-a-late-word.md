# O11: the level rises on the late word of a node that is down

Status: fixed.

An independent tester (a model) stalled an upgraded node's link, killed the node, and upgraded the last one. The stalled word arrived, the level rose, and the killed node could not be rolled back.

**Cause.** The fix of [J35](J35-level-rises-while-a-node-is-rolled-back.md) dated a member's word by its arrival.

**Fix.** The directory's leader answers each word with a stamp, which the member's next word repeats. A member counts as alive only at the time when its stamp was made.

**Test.** `TestTheLevelStaysIfTheLastWordOfAMemberThatWentDownComesLate`.

**Cost.** The level rises up to a second later. A word from 0.4.0 has no stamp, and is dated as before; it can raise the level only to 3.
