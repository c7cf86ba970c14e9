# W7: a check sends a call after Close

Status: fixed.

An independent tester (a model) found it. In Go, `Client.Close` at about the moment of a claim left the grant in doubt, and the check charged.

The cause, the fix, its tests and its cost are in [P1](P1-check-sends-a-call-after-a-deadline.md).
