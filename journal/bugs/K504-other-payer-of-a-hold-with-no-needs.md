# journal/bugs/K504: another payer cannot make good a hold with no needs

Status: fixed.

A model tester found it on real nodes. The traveller paid the whole room, and the step was UNMET for ever.

**Cause.** A405's fix compared the needs of the two payments.

**Fix.** As for K503.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
