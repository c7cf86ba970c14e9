# W203: three currencies are off a hundredfold at Stripe

Status: fixed.

A model tester found it on real nodes. A price of 500,000 MGA took 50,000,000 from the card.

**Cause.** The providers passed ISO minor units on as they were. Stripe counts ISK and UGX in hundredths, and MGA in whole units.

**Fix.** Amounts are converted on the way out and in webhooks. One that Stripe cannot move is refused before it is sent.

**Test.** `test_amounts_are_converted_to_stripes_units_and_back` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
