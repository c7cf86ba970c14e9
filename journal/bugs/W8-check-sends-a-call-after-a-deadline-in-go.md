# W8: a check sends a call after a deadline in Go

Status: fixed.

An independent tester (a model) found it. `Run`'s deadline ended the attempt before its grant could be declined, in 24 of 28,100 runs, and the check charged.

The cause, the fix, its tests and its cost are in [P1](P1-check-sends-a-call-after-a-deadline.md).
