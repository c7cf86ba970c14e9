# R610: a turn takes a refund off each charge

Status: fixed.

A model tester found it on real nodes. A sound turn that splits a refunded charge was refused.

**Cause.** The fix of N614 carried the refund over to every new charge.

**Fix.** Only the first takes it off.

**Test.** `turn_foresight.txt` among the ledger's scenarios.
