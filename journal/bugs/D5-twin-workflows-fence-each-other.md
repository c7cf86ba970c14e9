# D5: twin workflows fence each other

Status: open.

An independent tester (a model) found it in d979f05. Two Temporal workflows with one step fence each other for ever.

The cause, as the tester read it there: every try takes over, and `Fenced` is retried. No fix has been tried yet.

Test: `test/known/run.py D5`.
