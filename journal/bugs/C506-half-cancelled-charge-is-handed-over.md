# C506: a half-cancelled charge is handed over as paid

Status: fixed.

A model tester found it on real nodes. With 100 of 400 left, its step was still "done".

**Cause.** A refused cancellation counted as no change, whatever it had returned.

**Fix.** Until a person settles it, such a sale has been changed, and is handed to nobody.

**Test.** `half_cancels.txt` among the ledger's scenarios.
