# P34: a generator from another context charges in its reader's attempt

Status: fixed.

A Python generator began an attempt in one context, and was resumed inside a `with` block of another. A thread that it then started recorded its calls in that block's attempt.

**Cause.** A generator shares its reader's context, so the SDK searched the stack for the attempt. A thread's stack does not lead to the generator.

**Fix.** The search is gone, and the current attempt is the context's. A block that could stay open across a `yield` is refused as it is entered, unless it is a context manager's.
`@intentledger.isolated` gives a generator its own context, and an async one its own task. That also removed the search of all tasks for the one to interrupt.

**Tried.** Refusing only when a call is in doubt. The reader's context shows nothing of a generator that began elsewhere, so every call of the process would be in doubt.

Tests: `sdk/python/tests/test_generators.py`.
