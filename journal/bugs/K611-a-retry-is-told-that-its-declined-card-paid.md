# K611: a retry is told that its declined card paid

Status: fixed.

A model tester found it on real nodes. The Amex paid, and the step's result said Visa.

**Cause.** As in K610: the capture was STALE, which abandoned the book.

**Fix.** That of K610.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
