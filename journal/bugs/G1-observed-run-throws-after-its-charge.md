# G1: observed run throws after its charge

Status: open.

An independent tester (a model) found it in d979f05. An observed Vercel run that is cut off throws after its charge, and its retry charges again.

The cause, as the tester read it there: the adapter does not ask whether the run is observed. No fix has been tried yet.

Test: `test/known/run.py G1`.
