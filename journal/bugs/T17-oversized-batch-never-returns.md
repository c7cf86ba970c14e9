# T17: oversized batch never returns

Status: open.

An independent tester (a model) found it in d979f05. In Go, a batch of 50,000 effects never returns.

The cause, as the tester read it there: the stream is ended for its size, and the request is sent again. No fix has been tried yet.

Test: `test/known/run.py T17`.
