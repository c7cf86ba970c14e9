# A9: polls shut out health checks

Status: open.

An independent tester (a model) found it in d979f05. Polls over HTTP/2 can use up the connections that health checks need.

The cause, as the tester read it there: unary calls over HTTP/2 skip the check for room. No fix has been tried yet.

Test: `test/known/run.py A9`.
