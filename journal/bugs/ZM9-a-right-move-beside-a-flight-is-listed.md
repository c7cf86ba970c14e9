# ZM9: a room's exact difference is listed beside a flight

Status: fixed.

A model tester moved a room from 300 to 450 and added 150, while another step added 200 for a flight with no needs. The right total was listed, as it is not on 0.9.0.

**Cause.** The flight's 200 counted as paid for the room.

**Fix.** It no longer does. [Who has paid](../who-has-paid.md#what-a-tester-found) has the rule.

**Test.** `test/finds/shared-sales/right_move_beside_a_flight_is_listed.py`.
