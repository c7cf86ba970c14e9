# stripe_recipe_sends_removed_parameter

Status: fixed.

An independent tester (a model) found it in d979f05. The Stripe recipe sent a parameter that its API version refuses.

The recipe had not followed the API. It now sends `allowed_payment_method_types`.

Test: `sdk/python/tests/test_stripe.py`.
