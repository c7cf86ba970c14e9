# journal/bugs/CI1: Go records a failure after the call that made it good

Status: fixed.

CI found it. `TestOnACluster/parallelCallsShareAnAttempt` failed once: its step was UNMET, though the room stood.

**Cause.** By the code, a call that had timed out recorded its failure only after its check. A parallel call could take the freed slot, and record its success first.

**Fix.** A failure takes its place in the record before the ledger hears of it, and leaves if the effect is found.

**Test.** `TestAFailureKeepsItsPlaceBeforeTheCallThatTookItsSlot` forces the order on the record alone.
