# G14: observer ignores what was charged

Status: open.

An independent tester (a model) found it in d979f05. An observer's budget leaves out what was really charged.

The cause, as the tester read it there: the verdict ignores the actual amount. No fix has been tried yet.

Test: `test/known/run.py G14`.
