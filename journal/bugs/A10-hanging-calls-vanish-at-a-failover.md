# A10: hanging calls vanish at a failover

Status: open.

An independent tester (a model) found it in d979f05. For 5 s after a failover, `claims` leaves out hanging calls.

The cause, as the tester read it there: a new leader lists a call only when its lease next comes up. No fix has been tried yet.

Test: `test/known/run.py A10`.
