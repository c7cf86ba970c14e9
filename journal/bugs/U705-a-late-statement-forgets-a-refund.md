# U705: a late statement forgets a refund

Status: fixed.

A model tester found it on real nodes. A charge with a refund of 20 was replaced by a hold, and its cancellation was pending until after the release. The imported hold did not carry the refund, so 450 was captured in place of 430.

**Cause.** Only a cancellation that was recorded during the hold left a charge wanted, with its refunds.

**Fix.** So does a statement's cancellation of a disputed charge.

**Test.** `TestADisputedChargeKeepsItsRefundsWhenALateStatementCancelsIt` and `test/finds/new-limits/late_statement_forgets_a_refund.py`.
