# TF3: after a no the model cannot write something else

Status: fixed.

A model tester found it. A person says no to a payment and its mail. In `converse`, a mail that apologized was then refused as rejected too.

**Fix.** The attempt that resumes a question is held to its rejected slots. So `converse` records the no in one attempt, and runs the model in a fresh one.

**Test.** `test_converse.py` and `converse.test.ts`, as far as each SDK had it. It was seen to fail first.
