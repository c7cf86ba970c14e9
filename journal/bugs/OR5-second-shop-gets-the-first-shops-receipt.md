# OR5: a second shop gets the first shop's receipt

Status: open in part, as the last paragraph says. Before that: fixed for a caller that gives its `input`.

A model found it from a field report, in 0.6.0. Two shops each had an `order-4471`. The second job met a finished step, was told "paid", and was never charged.

**Cause.** A finished step runs no code, so the ledger saw nothing of the second job but its names.

**Fix.** `Begin` takes the job's `input`. The step keeps 16 bytes of its hash, and a `Begin` with another is CONFLICT. The ledger hashes JSON by value, so workers in different languages agree, and a step with no input stores nothing more.

**What is left.** Without an `input` the two jobs are one, since a redelivery looks just the same.

Test: `input.txt` among the ledger's scenarios.

**Still open.** A second customer's job is told "paid", and is never charged. The trigger: The same task and step, with no `input` (the default). It has no failing test yet.
