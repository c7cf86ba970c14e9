# TF4: a no after a yes says that nothing was made

Status: fixed.

A model tester found it. A yes pays 70, the run fails, and a no follows. The briefing of `converse` said that the call was not made.

**Fix.** It says only that a person said no. What stands is listed above that.

**Test.** `test_converse.py` and `converse.test.ts`, as far as each SDK had it. It was seen to fail first.
