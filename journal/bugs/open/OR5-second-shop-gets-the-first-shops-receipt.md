# OR5: a second shop gets the first shop's receipt

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

A model found it from a field report, in 0.6.0. Two shops each had an `order-4471`. The second job met a finished step, was told "paid", and was never charged.

**Cause.** A finished step runs no code, so the ledger saw nothing of the second job but its names.

**Fix.** `Begin` takes the job's `input`. The step keeps 16 bytes of its hash, and a `Begin` with another is CONFLICT. The ledger hashes JSON by value, so workers in different languages agree, and a step with no input stores nothing more.

**What is left.** Without an `input` the two jobs are one, since a redelivery looks just the same.

Test: `input.txt` among the ledger's scenarios.

**Why the rest stays.** In plain code, the second shop's job and a redelivery of the first send the same `Begin`. One must be refused, and the other given the stored result.

Having two adapters take the `input` from the prompt was built and run. A redelivery whose prompt began "It is 10:01" in place of "It is 10:00" was then refused for good, and told to use another task, where it would have paid again.
Such a prompt differs from the first no less than another shop's does.

`test/finds/clients/what_a_caller_leaves_unsaid.py OR5` shows what is left.
