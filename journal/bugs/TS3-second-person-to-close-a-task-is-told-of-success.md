# TS3: the second person to close a task is told of success

Status: fixed.

A tester (a model) found it in 0.6.0. Two operators closed one task with different notes. Both saw success, and the second note was lost.

**Cause.** A close that asks for the same effects succeeds, so that it is safe to repeat. Its answer has the first close's actor and note, which nobody compared.

**Fix.** The console and `task close` compare them, and say that the note was not recorded. A refusal in the server was rejected: an agent's retry may word its note anew. So was a flag "closed before", which would be wrong for whoever repeats a close whose answer was lost.

**Test.** "the second person to close a task" in `test/console/people.test.js`. `test/api/retention_test.go` has the command.
