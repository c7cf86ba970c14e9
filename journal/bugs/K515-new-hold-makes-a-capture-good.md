# journal/bugs/K515: a new hold makes a refused capture good

Status: fixed.

A model tester found it on real nodes. In Go and TypeScript the step finished unpaid.

**Cause.** As for K508.

**Fix.** As for K508.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
