# P12: close in a signal handler hangs

Status: open.

An independent tester (a model) found it in d979f05. `ledger.close()` in a signal handler can deadlock.

The cause, as the tester read it there: it waits for a lock that its own thread holds. No fix has been tried yet.

Test: `test/known/run.py P12`.
