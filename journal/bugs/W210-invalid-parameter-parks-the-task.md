# W210: an invalid parameter parks the task

Status: fixed.

A model tester found it on real nodes. A metadata value of 501 characters left its claim in doubt for good.

**Cause.** Stripe stores no answer for a request that fails validation, and the providers waited for a stored one.

**Fix.** Metadata past Stripe's limits is refused before it is sent, and a 400 that names a parameter is a decline. A 400 with neither a parameter nor a known code proves nothing, and stays in doubt.

**Test.** `test_a_mistaken_charge_is_refused_and_holds_up_no_other` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
