# A12: dev cannot resume after a removal

Status: open.

An independent tester (a model) found it in d979f05. `dev` cannot resume after a node was removed.

The cause, as the tester read it there: it waits for that node too. No fix has been tried yet.

Test: `test/known/run.py A12`.
