# R513: discounted room is never paid

Status: fixed.

A model tester found it on real nodes. 270 is held for a room of 300. The capture is declined, so a step releases the hold and charges another payer the same 270, with the same need. Every attempt is UNMET. That breaks C102. At 320b17fc it was right.

**Cause.** K503's fix: `arePaid` in `unpaid_hold.go` compares with the price of the bookings, which the capture could never have paid.

**Test.** `test/finds/new-rules/discounted_room_is_never_paid.py`.

**Fix.** A later payment of the failed capture's kind and amount makes it good.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
