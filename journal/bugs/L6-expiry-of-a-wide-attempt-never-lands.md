# L6: expiry of a wide attempt never lands

Status: open.

An independent tester (a model) found it in d979f05. A dead attempt with about 500,000 open claims is never fenced.

The cause, as the tester read it there: one command moves them all, and outlasts the leader's term. No fix has been tried yet.

Test: `test/known/run.py L6`.
