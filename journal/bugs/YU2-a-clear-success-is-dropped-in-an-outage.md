# YU2: a clear success is dropped in a long outage

Status: fixed.

A model tester took the majority away for 40 s while an API with no check answered 201. The ticket then waited for a person. Nothing was made twice.

**Cause.** A client sent a decline until it was heard, but gave a Commit up after its wait.

**Fix.** All three SDKs send an unanswered Commit in the background too, and hold the task's next Begin and the Release back meanwhile. That copy does not finish the step, since its caller has been told that it failed.

**Cost.** A client keeps one receipt for each call that an outage has met, until the ledger is back.

**Test.** `TestACommitIsSentUntilItIsHeard`, and its likes in Python and TypeScript.
