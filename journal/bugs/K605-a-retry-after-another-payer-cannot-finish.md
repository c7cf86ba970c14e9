# K605: a retry after another payer cannot finish

Status: fixed.

A model tester found it on real nodes. A capture was declined, and the step charged another card and died. Every identical retry was UNMET, in all three SDKs.

**Cause.** A sale counted as new only if the live attempt had been granted it.

**Fix.** One that is handed over counts too, if the step made it in place of a sale that it cancelled.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
