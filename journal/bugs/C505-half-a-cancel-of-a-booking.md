# C505: half a cancellation counts only for committed payments

Status: fixed.

A model tester found it on real nodes. The ledger had 400 for a booking or a FOUND charge of which 100 was left.

**Cause.** The rule asked for a committed payment.

**Fix.** It holds for every stated sale.

**Test.** `half_cancels.txt` among the ledger's scenarios.
