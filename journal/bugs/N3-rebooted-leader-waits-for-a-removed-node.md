# N3: rebooted leader waits for a removed node

Status: open.

An independent tester (a model) found it in d979f05. A rebooted leader can wait for ever for a node that was removed.

The cause, as the tester read it there: a membership entry that was never committed still counts. No fix has been tried yet.

Test: `test/known/run.py N3`.
