# P9: failed check keeps its chore

Status: open.

An independent tester (a model) found it in d979f05. A Python check that raises `CancelledError` is never run again.

The cause, as the tester read it there: its chore is still named as in hand. No fix has been tried yet.

Test: `test/known/run.py P9`.
