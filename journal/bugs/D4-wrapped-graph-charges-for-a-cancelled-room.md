# D4: wrapped graph charges for a cancelled room

Status: fixed.

An independent tester (a model) found it in d979f05. A graph inside `with_retry` paid for a cancelled room.

**Cause.** The wrapper has no `checkpointer`, so the adapter remembered nothing at a resume.

**Wrong guess.** This was taken for fixed once the tester's script passed, as [D2](D2-pruned-thread-charges-for-a-cancelled-room.md)'s did. The cause was still there: a wrapped graph resumed
on the newest view, and so paid on an approval from before a room was added. It also could not finish after a booking, for Drift.

**Fix.** The adapter looks through wrappers. A graph that is hidden in any other Runnable resumes on the view of the step's first attempt.

**Tests.** D2's, and the two `test_a_wrapped_graph` tests of `test_langgraph_resumes.py`.
