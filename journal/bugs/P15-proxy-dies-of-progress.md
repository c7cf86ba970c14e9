# P15: proxy dies of progress

Status: open.

An independent tester (a model) found it in d979f05. The proxy dies if its host goes during a call that reports progress.

The cause, as the tester read it there: SIGPIPE is not ignored. No fix has been tried yet.

Test: `test/known/run.py P15`.
