# PY3: a Stripe object as a receipt parks its claim

Status: fixed.

A tester (a model) returned a `PaymentIntent` from a tool and its check. It was not JSON, so the card was charged and the claim stayed in doubt.

**Fix.** Stripe's objects are stored as their dicts, less any `client_secret`.

Test: `test_a_stripe_object_is_a_receipt_less_its_client_secret`.
