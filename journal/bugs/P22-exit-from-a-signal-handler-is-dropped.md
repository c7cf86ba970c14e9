# P22: exit from a signal handler is dropped

Status: open.

An independent tester (a model) found it in d979f05. `sys.exit` in a signal handler can be dropped.

The cause, as the tester read it there: it is raised inside a finalizer. No fix has been tried yet.

Test: `test/known/run.py P22`.
