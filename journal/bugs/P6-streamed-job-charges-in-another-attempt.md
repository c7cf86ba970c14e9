# P6: streamed job charges in another attempt

Status: fixed.

An independent tester (a model) found it in d979f05. In Python, generators that yield inside `with ledger.begin` recorded their calls in each other's attempts.

**Cause.** The current attempt was one context variable, which a generator shares with its caller.

**Fix.** Each `with` block notes the frame that holds it, and a block in a generator is found by that frame on the stack. The generator of a `contextmanager`
counts as its user. A thread or task has another stack, so one whose context could mean either of two blocks is refused. Refusing every generator
was the first idea, and would have broken streaming jobs and fixtures.

**What is left** is [P24](P24-generators-thread-charges-in-an-enclosing-attempt.md). A thread or task that a generator starts goes by its context. If that generator was resumed inside a newer plain block, or in a context
that never held its own, the call lands in the enclosing attempt. An async generator that is fenced while suspended cancels the task that began it.

**Cost.** A walk of the stack for each protected call, only while some generator holds an attempt.

**Test.** `sdk/python/tests/test_generators.py`.
