# R409: retry lists a sound discount

Status: fixed.

A model tester found it. A step charges, changes its room and fails. Its retry repeats both, charges anew and adds -40. That is listed as REFUND_UNCLEAR, though a run with no failure is not. That breaks C92, C106. 0.7.0 has it too.

**Cause.** `mayLowerTwice` overlooks that the retry has repeated the change.

Test: `test/finds/new-rules/retry_lists_a_sound_discount.py`.

**Fix.** A change that the retry had repeated before its new charge raises no doubt.

**Test.** R409 in `retrace.txt`.
