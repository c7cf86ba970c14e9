# P6: streamed job charges in another attempt

Status: open.

An independent tester (a model) found it in d979f05. In Python, generators that yield inside `with ledger.begin` record their calls in each other's attempts.

The cause, as the tester read it there: the current attempt is a context variable, which generators share with their caller. No fix has been tried yet.

Test: `test/known/run.py P6`.
