# C6: a repeated UNDO_FAILED revives an amended charge

Status: fixed.

An independent tester (a model) met it under load in 0.4.0. A refund failed, the charge was amended, and a second refund worked. A copy of the first report then made the charge a DUPLICATE, which held its slot and budget.

**Cause.** It is the rest of [W21](W21-repeated-undo-failed-revives-a-charge.md). The report was remembered on the part that was the latest then, and looked for on the one that is now.

**Fix.** A report that the named part has had already no longer moves a cancelled effect. Reports have no ids, and providers name the original's token, so it may also be a true second failure. The effect is
therefore listed as CANCEL_UNPROVEN.

**Cost.** A copy gives a person one needless look.

**Test.** Two cases in `late.txt` in `internal/server/ledger/testdata/scenarios`.
