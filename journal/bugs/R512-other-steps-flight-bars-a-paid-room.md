# R512: another step's flight bars a paid room

Status: fixed.

A model tester found it on real nodes. A hold with no needs is for a room, and another step then books a flight. The capture is declined, so a step releases the hold and charges another payer the whole room. Every attempt is UNMET, and nothing is listed. That breaks C18, C102. At 320b17fc it was right.

**Cause.** The fixes of K513 and K526: `leavesUnpaid` in `unpaid_hold.go` wants every later booking paid, even beyond the amount of the hold.

**Test.** `test/finds/new-rules/other_steps_flight_bars_a_paid_room.py`.

**Fix.** A later payment of the failed capture's kind and amount makes it good.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
