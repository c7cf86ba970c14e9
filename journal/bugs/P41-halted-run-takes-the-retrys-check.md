# P41: a halted run takes the retry's check

Status: fixed.

A developer (a model) saw a test of Python's testing kit fail once on a busy machine. An agent that served its own provider was crashed, and its retry was parked.

**Cause.** The kit abandoned the halted run's polls, and ended its lease without waiting for the node to hear of that. So one of them could be handed the check, until its `chore_timeout`.

**Fix.** The first run's polls last 50 ms, and the kit waits for their answers before it ends a lease. The other two kits also drop their polls without an answer, but no failure has been seen there.

Test: `test_a_halted_run_that_serves_its_provider_takes_no_check`, in which the node never hears that a poll was abandoned.
