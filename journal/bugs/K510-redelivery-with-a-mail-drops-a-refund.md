# K510: a redelivery that sends a mail drops a refund

Status: fixed.

A model tester found it. A refund waited for its yes. A second delivery only sent a mail and finished, so the yes refunded nothing.

**Cause.** A407's fix dropped the question after any claim.

**Fix.** `choseOtherwise` in `ledger/approval.go` wants an effect that could take the call's place. A booking with no amount, span or purpose cannot be told from a mail, so the room in A407's test now has an amount.

Tests: `approved_terms.txt` among the ledger's scenarios.
