# M205: a failed addition keeps its nights

Status: fixed, but for a limit.

A model tester found it on real nodes. A move from nights 1 to 3 to nights 2 to 4 failed, and night 1 was granted again, to another task too.

**Cause.** A failed part was taken out of the totals, and kept its slot. A pending move gave its old nights up at once.

**Fix.** While a move is pending, its old nights are kept from its task and from all others. If it fails, the ledger records an addition of 0 with the old slot.

**Test.** `failed_parts.txt` and `pending_parts.txt` among the ledger's scenarios, and `TestAPendingMoveKeepsItsOldNightsFromOtherTasks`.

**The limit.** A provider may call a move final and report its failure later. Until that report the run equals one in which the move holds, and there night 1 must be granted. If it has been, the sale is DISPUTED.
