# ZA10: a third attempt goes back to the first spelling, unlisted

Status: fixed.

A model tester paid "Rene Roy", and "René Roy" in a retry. A third attempt repeated the first and kept the second, and nothing was listed. 0.9.0 does the same.

**Cause.** The first form of [XM9](XM9-a-models-loop-pays-a-respelled-payee-twice.md)'s fix marked only the effect that was passed, and its repeat cleared the mark.

**Fix.** The effect that passes it is marked too.

**Test.** `test/finds/shared-sales/third_attempt_goes_back_to_the_first_spelling.py`.
