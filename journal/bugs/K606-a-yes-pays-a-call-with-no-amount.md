# K606: a yes pays a call with no amount

Status: fixed.

A model tester found it on real nodes. A yes to a flight of 300 booked a train that charged 900.

**Cause.** The fix of A506 took an unknown amount for none.

**Fix.** A guarded call that states a purpose or a currency but no amount may cost anything.

**Test.** `TestAYesPaysNoOtherCallOfUnknownAmount`.
