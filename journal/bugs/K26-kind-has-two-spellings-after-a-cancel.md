# K26: a kind has two spellings after a cancel, and overlapping slots are both booked

Status: fixed.

A tester (a model) found it in 0.5.0, whose respelling of kinds caused it. `kids´ club` was booked and cancelled. `kids' club` was then granted both for one child and for everyone.

**Cause.** The spelling was chosen for each subject, and only one subject had a past.

**Fix.** The kind is chosen first, for the whole task.

**Test.** `TestAKindKeepsOneSpellingAfterACancel`.
