# R407: Go retry cannot make a decline good

Status: fixed.

A model tester found it. A step's swap for the Savoy is declined, so it takes the Inn, adds a night and fails. In Go every retry is UNMET, and nothing is listed. That breaks C18, C102. 0.7.0 has it too.

**Cause.** The retry's swap is granted over the Inn, so the Inn is the effect that it failed to change. Being handed that makes nothing good.

Test: `test/finds/new-rules/go_retry_cannot_make_a_decline_good.py`.

**Fix.** As for R406: the swap is not granted again.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
