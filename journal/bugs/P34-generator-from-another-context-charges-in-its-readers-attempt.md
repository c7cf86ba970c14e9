# P34: a generator from another context charges in its reader's attempt

Status: open.

It is what the fix of [P24](P24-generators-thread-charges-in-an-enclosing-attempt.md) leaves, as its author (a model) saw. A Python generator begins an attempt in one context, and is resumed inside a `with` block of another.
A thread that it then starts records its calls in that block's attempt.

**Cause.** The thread's stack and context are those of a thread that the block itself started, and neither leads to the generator.

**Tried.** P24's test of whether a generator has moved cannot say who moved it. Applied to generators of other contexts, it would refuse every parallel call in a server that also streams jobs,
and the use of `Context.run` that the refusal recommends. `sys.monitoring` could tell, from Python 3.12 on.

Test: `test/known/run.py P34`.
