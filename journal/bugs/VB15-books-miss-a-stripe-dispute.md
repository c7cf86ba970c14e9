# VB15: the books miss a lost dispute

Status: fixed.

A model reviewer found it among the manual's limits. The sale still showed as paid.

**Cause.** The webhooks ignored disputes.

**Fix.** A lost dispute is recorded as a refund. W212 has the other half of this bug.

**Test.** `test_a_lost_dispute_is_recorded` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
