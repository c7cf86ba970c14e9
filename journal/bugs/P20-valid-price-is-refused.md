# P20: valid price is refused

Status: open.

An independent tester (a model) found it in d979f05. The proxy refuses valid prices under `multipleOf`.

The cause, as the tester read it there: it validates binary floats. No fix has been tried yet.

Test: `test/known/run.py P20`.
