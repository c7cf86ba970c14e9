# journal/bugs/K507: a hold makes an unquoted charge good

Status: fixed.

A model tester found it on real nodes. A charge's `amount` function raised, and the step finished on a hold of 1.

**Cause.** As for K506.

**Fix.** As for K506.

**Test.** `test_made_good.py` and `unquoted.test.ts`.
