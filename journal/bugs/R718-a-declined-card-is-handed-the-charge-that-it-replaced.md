# R718: a declined card is handed the charge that it replaced

Status: fixed.

A model tester found it while trying the fix of C710. A step charges an Amex for a room, replaces that by a Visa, which is declined, books another room, and fails.
The retry's Visa is answered as made, although nothing is paid. 0.7.0 is right.

**Cause.** A priced call passed for the slot's latest call made twice, at any price.

**Fix.** That rule is gone. The call book has each answer, and compares calls exactly.

**Test.** The exhaustive check, as "a call is handed another's effect".
