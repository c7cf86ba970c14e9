# stripe_cancel_keeps_rest_of_amended_charge

Status: fixed.

An independent tester (a model) found it in d979f05. The Stripe recipe's cancel left the rest of an amended charge.

The recipe refunded only the last part. It now returns all that is left.

Test: `test_a_cancel_returns_what_an_amendment_left` in `sdk/python/tests/test_stripe.py`.
