# P19: call is unanswered when the upstream dies

Status: open.

An independent tester (a model) found it in d979f05. The proxy leaves a call unanswered when its upstream dies.

The cause, as the tester read it there: it exits before the call's wait for a check ends. No fix has been tried yet.

Test: `test/known/run.py P19`.
