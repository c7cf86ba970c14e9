# T15: a check sends a call after an outage

Status: fixed.

An independent tester (a model) found it. In Go, `Perform` timed out while the majority was away. Its claim landed later, and the check charged.

The cause, the fix, its tests and its cost are in [P1](P1-check-sends-a-call-after-a-deadline.md).
