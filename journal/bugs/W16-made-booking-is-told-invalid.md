# W16: made booking is told invalid

Status: open.

An independent tester (a model) found it in d979f05. In Go, a booking whose receipt is too large is reported as invalid, with nothing changed.

The cause, as the tester read it there: the error after the call is the one for bad input. No fix has been tried yet.

Test: `test/known/run.py W16`.
