# journal/bugs/K513: a payment step finishes on a release

Status: fixed.

A model tester found it on real nodes. Its capture was declined, and it released the hold. The room of another step stood unpaid and unlisted.

**Cause.** A hold with no needs was taken to be for the finishing step's bookings alone.

**Fix.** Those of the hold's step count too, and those that came after the hold.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
