# K601: one guest's capture makes good another's

Status: fixed.

A model tester found it on real nodes. Ann's capture was declined and her hold released. Bob's capture let the step finish, with 300 paid of 600.

**Cause.** The fix of R512 compared only kind and amount.

**Fix.** The other payment must need the hold's bookings, or be a new sale with no needs.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
