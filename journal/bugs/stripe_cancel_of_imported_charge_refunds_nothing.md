# stripe_cancel_of_imported_charge_refunds_nothing

Status: fixed.

An independent tester (a model) found it in d979f05. The Stripe recipe refunded nothing of a charge that was imported with no amount.

The recipe took the unknown amount for 0. It now returns all that is left.

Test: `test_a_cancel_returns_a_payment_that_was_imported_with_no_amount` in `sdk/python/tests/test_stripe.py`.
