# journal/bugs/K527: a goodwill refund keeps a step from finishing

Status: fixed.

A model tester found it on real nodes. Another payer had paid in full, and got 20 back.

**Cause.** K503's fix compared what was left after refunds.

**Fix.** It compares what was paid before them.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
