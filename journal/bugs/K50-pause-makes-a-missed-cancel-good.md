# K50: a pause makes good a cancel that named no effect

Status: fixed.

A tester (a model) found it in Go, and 0.4.0 has it too. In a model's step a cancel named no effect. The run paused and resumed, and the step then finished.

**Cause.** The ledger cannot judge that failure, so the SDK keeps it apart from the others, and `View` left it out.

**Fix.** The view carries a mark among its tokens, which older releases ignore.

Test: `TestAPauseDoesNotMakeAMissedCancelGood`.
