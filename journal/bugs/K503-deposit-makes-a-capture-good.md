# journal/bugs/K503: a deposit makes a declined capture good

Status: fixed.

A model tester found it on real nodes. A step paid 30 of 300, cancelled the hold whose capture was declined, and finished unlisted.

**Cause.** A405's fix let any new payment excuse the capture.

**Fix.** The payments for the hold's bookings must cover their price.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
