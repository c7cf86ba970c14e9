# TG14: after a no, the next yes was refused

Status: fixed.

A model tester found it in `converse`, in Python and TypeScript. Three payments were each asked about: yes to Ann, no to Bob, yes to Cy. Cy's was then refused, since Ann's was owed.
The fix of TF3 bred it: after a no the model runs in a fresh attempt, which looked like a retry.

**Fix.** That attempt keeps the effects that the rejected question's run knew it had, as one that resumes a yes does.

**Test.** "a no leaves the earlier yes kept", in `test_converse.py` and `converse.test.ts`.
