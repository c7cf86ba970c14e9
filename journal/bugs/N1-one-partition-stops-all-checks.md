# N1: one partition stops all checks

Status: open.

An independent tester (a model) found it in d979f05. A partition with no majority stops the checks of the providers whose queue it has.

The cause, as the tester read it there: nothing stands in for the queue's owner. No fix has been tried yet.

Test: `test/known/run.py N1`.
