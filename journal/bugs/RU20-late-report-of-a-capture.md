# RU20: late report of a capture

Status: open.

An independent tester (a model) found it. A late report of a capture by hand is CONFLICT if the hold was cancelled before it was ever committed.

**Cause.** `partMadeOutside` takes such a report only for a sale that was committed.

Test: `test/known/run.py RU20`.
