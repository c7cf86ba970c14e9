# T10: made booking is told not done

Status: open.

An independent tester (a model) found it in d979f05. In TypeScript, a booking whose receipt cannot be stored is reported as not done.

The cause, as the tester read it there: the error after the call is the one for bad input. No fix has been tried yet.

Test: `test/known/run.py T10`.

The tester's receipt had a `bigint`, which can now be stored. The test uses one that refers to itself.
