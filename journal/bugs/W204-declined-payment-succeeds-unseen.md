# W204: a declined payment succeeds unseen

Status: fixed.

A model tester found it on real nodes. The customer confirmed a payment that had been declined for 3-D Secure, and the retry charged again.

**Cause.** A card error freed the slot and left its PaymentIntent open.

**Fix.** The payment is cancelled before the call is declined. If it has succeeded by then, it is the call's result.

**Test.** `test_a_declined_payment_cannot_be_confirmed_later` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
