# TF2: a briefing on one subject makes up for another

Status: fixed.

A model tester found it. A run pays Ann and dies. Its retry is refused Bob's payout as DRIFT, the model ends, and in Python the step finished with Bob unpaid. Python's adapters share that code.

**Fix.** A model that ends its work is taken to keep what it was briefed on. That no longer makes good a call that was refused for another subject, as in TypeScript.

**Test.** `test_converse.py` and `converse.test.ts`, as far as each SDK had it. It was seen to fail first.
