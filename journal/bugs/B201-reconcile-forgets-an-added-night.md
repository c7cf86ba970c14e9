# B201: reconcile forgets an added night

Status: fixed.

A tester (a model) found it. A reconciled `add` lost its span, and the night was booked again.

**Cause.** It was sent as a report, which has no intent.

**Fix.** `Import` takes follow-ups, with their spans.

**Test.** `TestAReconciledTripEqualsItsTwin`.
