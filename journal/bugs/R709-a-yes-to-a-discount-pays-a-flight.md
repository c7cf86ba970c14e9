# R709: a yes to a discount pays a flight

Status: fixed.

A model tester found it on real nodes. A yes to an `add` of −600 paid a guarded flight of 500. A no to −20 let 500 through under that key.

**Cause.** The fix of K709 compared only sizes there.

**Fix.** No payment is cheaper than a discount, and a no to a discount holds for any amount under its key.

**Test.** `TestAYesToADiscountPaysNoFlight`, and `test/finds/new-rules/yes_to_a_discount_pays_a_flight.py`.
