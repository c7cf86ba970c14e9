# R516: short retry forgets a second choice

Status: fixed.

A model tester found it on real nodes. A step's Visa is declined, so it charges an Amex and fails. The second attempt fails between the two calls. The third refunded the Amex for the Visa, was declined, and charged the Amex again.

**Cause.** Any failure after a repeated decline was taken for a wish to make that call anew.

**Fix.** The ledger cannot tell, so it keeps the second choice and lists the step. Asking twice in one attempt still makes the call.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
