# TF5: a guard's question is lost in a turn

Status: fixed.

A model tester found it. In TypeScript, a guard's `ask` within `talk.turn` threw `ended`, with no approval to resume.

**Fix.** The pause releases the attempt, whose own reason came first. The talk now keeps the call's error.

**Test.** `test_converse.py` and `converse.test.ts`, as far as each SDK had it. It was seen to fail first.
