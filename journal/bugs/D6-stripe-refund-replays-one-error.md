# D6: Stripe refund replays one error

Status: fixed.

An independent tester (a model) found it in d979f05. The Stripe recipe repeated a refund's stored error for a day.

**Cause.** Every try had the same key, and Stripe stores a 500 under its key.

**Fix.** Each try has its own key, which is safe since a refund with no amount returns only what is left. The key also served to recognise the recipe's own
failed refund. That now carries the token in its metadata.

**Test.** `test_a_refund_whose_error_stripe_has_stored_is_asked_for_again`.
