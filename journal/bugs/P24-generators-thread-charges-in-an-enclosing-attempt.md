# P24: a generator's thread charges in an enclosing attempt

Status: open.

It is what the fix of [P6](P6-streamed-job-charges-in-another-attempt.md) leaves, as its author (a model) saw. A thread or task that a Python generator starts records its calls in an
enclosing attempt, if the generator was resumed inside a newer `with` block, or in a context that never held its own.

**Cause.** Its stack does not have the generator, and its context is the same as that of a thread which the enclosing block started. Python has no hook for a generator's resumption.

**Not tried.** Such a call could be refused whenever a generator holds another open attempt. That would also refuse the parallel calls of every step that runs beside a suspended generator.

Test: `test/known/run.py P24`.
