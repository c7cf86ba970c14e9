# N109: STEP_DIED tells a person to retry a step that has finished

Status: fixed.

A checker (a model) found it in 0.6.0. One step booked and released. Another replaced the room and finished, and the remedy named that one.

**Cause.** The words were guessed from the claim's state.

**Fix.** The listing records on whose account it is, as `stopped_step`.

Test: `stopped.txt` among the ledger's scenarios.
