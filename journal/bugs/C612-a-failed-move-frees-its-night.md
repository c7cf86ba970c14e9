# C612: a failed move frees its night

Status: fixed.

A model tester found it on real nodes. Night 1 was granted again while the hotel still had it.

**Cause.** The slot is given back only once no other part is under way, and nothing kept it meanwhile.

**Fix.** `awaitingSlot` refuses claims for it until then.

**Test.** `wider_add.txt` among the ledger's scenarios.
