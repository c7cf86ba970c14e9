# P11: time limit holds a step

Status: open.

An independent tester (a model) found it in d979f05. A time limit raised from a signal handler can leave a Python step held for ever.

The cause, as the tester read it there: nothing owns the attempt at some points of `run`. No fix has been tried yet.

Test: `test/known/run.py P11`.
