# R405: dispute after a refund is dropped

Status: open.

A model tester found it. 80 of a Stripe charge of 300 is refunded, and a dispute over all 300 is lost. The ledger has 220, Stripe has -80, and nothing is listed. That breaks C84, C97. 0.7.0 recorded no disputes.

**Cause.** `partMadeOutside` in `outside.go` refuses for good a refund of more than is paid.

Test: `test/finds/new-rules/dispute_after_a_refund_is_dropped.py`.
