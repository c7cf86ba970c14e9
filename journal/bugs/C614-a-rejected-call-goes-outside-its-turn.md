# C614: a rejected call goes outside its turn

Status: fixed.

A model tester found it on real nodes. After a no to 300, a run with that approval was granted 900 outside any turn.

**Cause.** Such a claim was compared only with the calls of guards.

**Fix.** It is WITHHELD if it asks the same provider for no less than a rejected call did.

**Test.** `approved_terms.txt` among the ledger's scenarios.
