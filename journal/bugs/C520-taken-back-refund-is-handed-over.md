# C520: a refund that was taken back is handed over

Status: fixed.

A model tester found it on real nodes. A charge with no needs replaced one with a refund of 20, and was granted whole. The key was then handed its old receipt.

**Cause.** Every successor counted as having taken the refunds off.

**Fix.** Such a charge does not, so the key is CONFLICT, with advice.

**Test.** `taken_back.txt` among the ledger's scenarios.
