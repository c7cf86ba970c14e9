# ZM8: two steps pay for one flight, unlisted

Status: fixed.

A model tester had one step book a flight of 200, and another add 200 with no needs. The first then added 200 too, and nothing was listed. 0.9.0 refused it, so an earlier fix of this release bred it.

**Cause.** A follow-up with no needs counted as paying for a booking only if that was its own step's.

**Fix.** One of the booking's very amount counts too, unless its step has such a booking of its own. [Who has paid](../who-has-paid.md#what-a-tester-found) has the rule.

**Test.** `test/finds/shared-sales/two_steps_pay_for_one_flight.py`.
