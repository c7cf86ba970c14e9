# A405: a step whose room another payer has paid can never finish

Status: fixed.

A model tester found it. A capture on the employer's card is declined. The step cancels that hold, and charges the traveller in full, under another subject. It is UNMET, and every retry is DRIFT. That breaks K10. 0.7.0 does not have it.

**Cause.** `leavesUnpaid` in `ledger/made_good.go` asks only whether the booking stands, and not whether another payment needs it.

**Fix.** A new payment of the step with the hold's needs excuses the capture.

Test: `test/finds/new-approvals/paid_by_another_payer_is_unmet.py`.
