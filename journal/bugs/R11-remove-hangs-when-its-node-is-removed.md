# R11: remove hangs when its node is removed

Status: open.

An independent tester (a model) found it in d979f05. `remove` waits for an hour if the node that it asks is removed.

The cause, as the tester read it there: that node's status is taken for "not yet". No fix has been tried yet.

Test: `test/known/run.py R11`.
