# G2: observed booking is told not done

Status: open.

An independent tester (a model) found it in d979f05. An observed Python booking whose receipt cannot be stored is reported as not done.

The cause, as the tester read it there: the receipt is encoded after the call, and the error reaches the model. No fix has been tried yet.

Test: `test/known/run.py G2`.
