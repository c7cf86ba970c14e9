# U704: goodwill before a discount stops the next charge

Status: fixed.

A model tester found it on real nodes. After a restore, goodwill of 80 was recorded before a later addition of -26, while the room was already cheaper. It passed for a fall in price, and the next charge was CONFLICT. It came with the fix of O706.

**Cause.** That fix ordered all of a sale's follow-ups by time, but bookings are reconciled before their payments.

**Fix.** Time orders only the follow-ups of one purpose. Refunds come after additions, as before.

**Test.** `TestASalesFollowUpsAreRecordedInTheOrderOfTheirTimes` and `test/finds/new-limits/goodwill_before_a_discount_stops_the_next_charge.py`.
