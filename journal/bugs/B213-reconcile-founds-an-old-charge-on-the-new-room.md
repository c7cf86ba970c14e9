# B213: reconcile founds an old charge on the new room

Status: fixed.

A tester (a model) found it. 300 was paid for 450, and nothing was listed.

**Cause.** Needs were bound to what stood at the import.

**Fix.** If they have changed and the money does not fit, the charge is unfounded.

**Test.** `TestAReconciledTripEqualsItsTwin`.
