# journal/bugs/K508: a release makes a refused capture good

Status: fixed.

A model tester found it on real nodes. In TypeScript, a capture of 600 on a hold of 500 was CONFLICT. The step released the hold and finished unpaid.

**Cause.** A CONFLICT counted as a wrongly put call, which any success in its slot mends.

**Fix.** In TypeScript and Go, such a capture stays owed.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
