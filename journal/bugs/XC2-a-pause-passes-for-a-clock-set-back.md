# XC2: a pause passes for a clock that was set back

Status: fixed.

A model tester paused three nodes for 8 s, and woke one 1.5 s early. It went back by 8 s, and all stored that. Spending with an erased task was PARTIAL from then on.

**Cause.** The node took envelopes that had waited in its sockets for its peers' present time.

**Fix.** A peer's clock counts as set back only once it has run on at that distance for a second. That replaces the half second without a vote after a pause. [Partial answers](../partial-answers.md#a-late-envelope) has the options, and what the false step did besides.

**Test.** `TestEnvelopesThatWaitedSetNoClockBack`.
