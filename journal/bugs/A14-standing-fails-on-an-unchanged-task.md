# A14: standing fails on an unchanged task

Status: open.

An independent tester (a model) found it in d979f05. `task standing` fails on a large task with claims in doubt, though nothing changed.

The cause, as the tester read it there: the task's version counts the leader's notes of time. No fix has been tried yet.

Test: `test/known/run.py A14`.
