# C709: a retry is handed a refund of its old card

Status: fixed.

A model tester found it on real nodes. A retry replaced a charge with no needs, which had a refund of 20, and was granted all 300. The refund's key was then handed its old receipt.

**Cause.** The fix of C520 left out the search among a step's own replaced sales.

**Fix.** That search also knows a charge that took nothing off, so the key is CONFLICT, with advice.

**Test.** `taken_back.txt` among the ledger's scenarios.
