# VB6: a sale that was made and cancelled is only listed

Status: fixed.

A model found it by reading the journal. Its fee and its refunds' keys were missing after a restore.

**Cause.** A cancellation needed a call that the ledger had listed.

**Fix.** A held ledger imports it, records its parts and cancels it.

**Test.** `TestAReconciledTripEqualsItsTwin`.
