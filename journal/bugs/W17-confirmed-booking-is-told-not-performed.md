# W17: confirmed booking is told not performed

Status: open.

An independent tester (a model) found it in d979f05. In TypeScript, a decline of a booking that a webhook has confirmed is reported as not performed.

The cause, as the tester read it there: the answer to the decline is not read. No fix has been tried yet.

Test: `test/known/run.py W17`.
