# E35: the testing kits' crash is no real kill

Status: open.

A tester (a model) found it in 0.4.0. After `after_commit` a real kill lists the orphan as STEP_DIED, and the kits list nothing. And if a Python tool runs on a thread, the crashed run's other threads go on.

**Cause.** The kits end a lease with a Release. And they halt a run only where it calls the SDK.

Nothing was built. An operator's fence would list the orphan, but it also forgets the step's ranks, so it would hide another mistake. Python cannot stop a thread from outside: that takes a kit that runs the agent in a child process.

Test: `test/known/run.py E35`.
