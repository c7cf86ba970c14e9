# G9: observed proxy fails a tool that asks

Status: open.

An independent tester (a model) found it in d979f05. The observing proxy fails a tool that asks for input.

The cause, as the tester read it there: it refuses the question, and drops the answers. No fix has been tried yet.

Test: `test/known/run.py G9`.
