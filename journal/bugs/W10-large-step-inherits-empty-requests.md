# W10: large step inherits empty requests

Status: open.

An independent tester (a model) found it in d979f05. Past 16 MiB, a Python retry inherits effects with no request or receipt, and no mark.

The cause, as the tester read it there: the answer to Begin is cut silently. No fix has been tried yet.

Test: `test/known/run.py W10`.
