# M215: a dropped flight's price comes off twice

Status: fixed, but for a limit.

A model tester found it on real nodes. The 200 went back by a refund before the flight's cancel, or in a later step. A room of 450 was then paid with 250.

**Cause.** A fall in price was seen only if the charge was unfounded at the refund's grant.

**Fix.** The next charge compares the refunds with the falls of every booking that the sale ever needed, and is CONFLICT without `net` if one may explain the other. That includes an earlier refund of any amount, if the charge was kept after the fall. See [the decision](../sales-as-sums-of-parts.md).

**Test.** `outlived_refunds.txt` and `partial_refunds.txt` among the ledger's scenarios, and `TestSalesAgreeWithTheBank`.

**The limit.** One step refunds 150. A later one cancels a flight of 200, and asks to charge the room's 300. If the 150 was goodwill the charge must be 150, and if it was for the flight, 300. Both runs send the same requests, and the first is ordinary work that may not be refused. The second should have used an `add` of −150.
