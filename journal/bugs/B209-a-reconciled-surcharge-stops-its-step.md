# B209: a reconciled surcharge stops its step

Status: fixed.

A tester (a model) found it. Every retry was UNFOUNDED.

**Cause.** A report has no needs.

**Fix.** An imported follow-up keeps them.

**Test.** `TestAReconciledTripEqualsItsTwin`.
