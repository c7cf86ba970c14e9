# A702: a corrected capture is UNMET

Status: limit.

A model tester found it on real nodes. In TypeScript and Go, a step caught the CONFLICT of an addition of 80 to a hold, and captured 380 for a room of 300. Every try is UNMET, as in Python.

**Cause.** Since K708 a capture corrects no refused follow-up.

**Why it stays.** The capture of a step that has dropped the 80 differs only in its amount, and a hold does not say what the price is. Taking any capture was K708, which lost the money unlisted.
Such a step makes the follow-up after its capture, or has `allow_undone`.

**Test.** `test/finds/new-approvals/corrected_capture_is_unmet.py` shows it.
