# XM10: a yes to a guard is answered "done", and nobody is paid

Status: fixed.

A model tester found it. A second delivery made no call and finished, while the guard's question waited.

**Cause.** Only a question with a model's wording held a Finish up.

**Fix.** A guard's does too, until its call is made, declined or rejected.

**Test.** The scenarios in `second_calls.txt`.
