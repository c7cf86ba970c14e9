# W206: an addition to a captured hold is only held

Status: fixed.

A model tester found it on real nodes. The ledger had 400 paid, and Stripe 300.

**Cause.** An `add` copied the hold's `capture_method`, and any purpose accepted `requires_capture`.

**Fix.** An `add` leaves that parameter out. A charge that turns out to be only held is cancelled and declined.

**Test.** `test_an_addition_is_paid_and_has_no_second_fee` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
