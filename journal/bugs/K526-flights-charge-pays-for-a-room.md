# journal/bugs/K526: a flight's charge makes a room's capture good

Status: fixed.

A model tester found it on real nodes. The step finished with its room unpaid and unlisted.

**Cause.** K503's fix counted payments with no needs, but not the other bookings that they may be for.

**Fix.** Both count, or neither.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
