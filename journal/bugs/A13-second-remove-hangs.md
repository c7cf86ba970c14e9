# A13: second remove hangs

Status: open.

An independent tester (a model) found it in d979f05. The second of two equal `remove` commands waits for an hour.

The cause, as the tester read it there: a node that has left the status never reaches 0. No fix has been tried yet.

Test: `test/known/run.py A13`.
