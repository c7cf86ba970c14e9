# journal/bugs/K514: Python's retry takes its hold for a charge

Status: fixed.

A model tester found it on real nodes. A charge was DIFFERS over an inherited hold, and the step finished unpaid.

**Cause.** The SDK dropped the terms of every call that was DIFFERS, and not only those of a follow-up.

**Fix.** It keeps those of a charge or a hold.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
