# R714: waived refunds are lost on the way

Status: fixed, by listing. The amount can still be wrong until a person has looked.

A model tester found it on real nodes. With two cancelled charges that had refunds, a `net` call was shown only one's. A cancelled hold that was captured for a room and then a flight lost the room's refund.
So did a cancelled charge in whose slot a tip had been paid since.

**Cause.** Refunds are carried from sale to sale case by case, and these cases were missing.

**Fix.** One check trusts none of those cases. At the grant of a charge or a capture it adds up the refunds that were made for its bookings. If fewer are carried, the payment is listed as REFUND_UNCLEAR.
A model tester then found that a charge with no needs escaped this. It is now listed if it takes a refunded sale's place, and is not `net`.

**Test.** `refunds_add_up.txt` among the ledger's scenarios.
