# J1: a check sends a call after an early kill

Status: fixed.

The project's own journal admitted it. A worker that was killed within 20 to 40 ms of its grant had not marked it unread, so the check made the call.

The cause, the fix, its tests and its cost are in [P1](P1-check-sends-a-call-after-a-deadline.md).
