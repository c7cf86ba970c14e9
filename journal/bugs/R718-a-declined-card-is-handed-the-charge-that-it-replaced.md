# R718: a declined card is handed the charge that it replaced

Status: open.

A model tester found it while trying the fix of C710. A step charges an Amex for a room, replaces that by a Visa, which is declined, books another room, and fails.
The retry's Visa is answered as made, although nothing is paid. 0.7.0 is right.

**Cause.** It is not traced. With a refund before the Visa it came with the fix of C710, probably through `latest` in `callRepeatedBy`. Without one it is older.

No fix was tried. C710's fix stays, since without it a retry finishes unpaid with no decline at all.

Test: `test/finds/new-rules/declined_card_is_handed_the_charge_it_replaced.py`, an expected failure.
