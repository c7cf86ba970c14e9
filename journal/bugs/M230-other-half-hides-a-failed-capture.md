# M230: the other half of a payment hides a failed capture

Status: fixed.

`TestSalesAgreeWithTheBank` found it at seed 2008480. A capture of 660 failed, and its step released the hold and charged the other 150. Nothing was listed.

**Cause.** The release counted as the step's cancellation, so the step's next payment took its place, even for other nights.

**Fix.** A hold that ended by a failure is continued only by a payment in its own slot.

**Test.** `split_halves.txt` among the ledger's scenarios.
