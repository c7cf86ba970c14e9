# G3: observer drops a lowered budget

Status: open.

An independent tester (a model) found it in d979f05. An observer's change of a budget is dropped.

The cause, as the tester read it there: its first answer has version 0, so the change goes out as a first setting. No fix has been tried yet.

Test: `test/known/run.py G3`.
