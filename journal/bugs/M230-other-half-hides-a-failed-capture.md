# M230: a payment whose capture failed leaves the list unpaid

Status: fixed.

`TestSalesAgreeWithTheBank` found it. At seed 2008480 a capture of 660 failed, and its step released the hold and charged the other 150. At 3016961 another step cancelled such a sale, and its new charge was CONFLICT. Nothing was listed.

**Cause.** The release counted as its step's cancellation of the payment. So that step's next payment took its place, and no other step's could.

**Fix.** Such a sale counts as ended by its provider.

**Test.** `split_halves.txt` among the ledger's scenarios.
