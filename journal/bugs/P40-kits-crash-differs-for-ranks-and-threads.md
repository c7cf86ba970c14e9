# P40: the kits' crash differs for ranks and threads

Status: open.

It is what the fix of [E35](E35-kits-crash-is-no-real-kill.md) leaves, as its author (a model) saw. A crashed step with a rank is not listed as STEP_DIED. And a blocking agent's other threads go on until they call the SDK.

An operator's fence forgets a step's ranks, which would hide a retry with a lower one, so the kits still release such an attempt. Waiting for its lease could take minutes.

A profile hook could halt a thread. It was not built, since it may stop one that holds a lock which the retry needs, such as that of all thread pools. A kit that runs the agent in a child process would end both.

Test: `test/known/run.py P40`.
