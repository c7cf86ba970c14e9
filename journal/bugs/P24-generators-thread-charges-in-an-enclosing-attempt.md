# P24: a generator's thread charges in an enclosing attempt

Status: fixed.

It is what the fix of [P6](P6-streamed-job-charges-in-another-attempt.md) left, as its author (a model) saw. A thread or task that a Python generator started recorded its calls in an
enclosing attempt, if the generator was resumed inside a newer `with` block.

**Cause.** Its stack does not have the generator, and its context is the same as that of a thread which the enclosing block started. Python 3.11 has no hook for a generator's resumption.

**Fix.** A block notes where each suspended generator of its context stands: its instruction, and which objects its variables hold. A call from another thread or task is refused if one has moved since.
So it is if a generator began its attempt inside the block, on a task that has ended. Refusing beside every suspended generator would have broken fixtures, and a trace function would displace debuggers.

**Cost.** A step that advances such a generator cannot also make calls from other threads, unless the generator has a context of its own. An open block in a generator holds its frame.

**What is left** is [P34](P34-generator-from-another-context-charges-in-its-readers-attempt.md).

**Tests.** `test_the_thread_of_a_job_that_is_resumed_in_a_newer_block_is_refused`, and the four after it.
