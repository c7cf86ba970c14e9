# MO4: keep hands a hold to a charge

Status: fixed.

It was a model tester's lead. A retry asked to charge 300, with `keep` or `keep_or_swap`. It was handed its step's hold of 500, and finished with nothing paid or listed.

**Cause.** Any effect in the slot was kept.

**Fix.** From level 7 a hold that has paid nothing is kept only for a call that is a hold. With `keep` another call is DIFFERS, and with `keep_or_swap` it swaps the hold.

**Test.** `bare_charges.txt` among the ledger's scenarios.
