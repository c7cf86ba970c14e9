# K27: a late report of an ended base rewrites an entry of ListEffects

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. A room ended during its amendment, and a later CONFIRMED changed the amount in an entry that had been read.

**Cause.** The fix of [C4](C4-late-receipt-rewrites-a-listed-effect.md) looked only at the entry just before the amendment's.

**Fix.** It looks back as far as the amendment's grant.

**Test.** `TestALateReportOfAnEndedBaseLeavesAListedAmendmentAsItWas`.
