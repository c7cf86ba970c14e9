# W205: a charge with its amount in the request is called paid

Status: fixed.

A model tester found it on real nodes. Nothing was sent, and the step finished.

**Cause.** The default amount of 0 overwrote the request's, and passed for a price that refunds had used up.

**Fix.** Such a call is refused with advice.

**Test.** `test_a_mistaken_charge_is_refused_and_holds_up_no_other` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
