# journal/bugs/K528: a cancel before a change bars the retry

Status: fixed.

A model tester found it on real nodes. A step booked, charged, cancelled the charge, swapped its room and failed. Every retry was refused.

**Cause.** The cancel passed for a rollback.

**Fix.** It does not if the attempt went on to replace or swap something.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
