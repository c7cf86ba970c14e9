# W18: deadline hides a cancelled room

Status: open.

An independent tester (a model) found it in d979f05. In TypeScript, a deadline in a replacement does not say that the old room was cancelled.

The cause, as the tester read it there: `run` throws its own error, without `cancelled`. No fix has been tried yet.

Test: `test/known/run.py W18`.
