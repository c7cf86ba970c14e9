# W212: a hold that was abandoned by hand stays in the books

Status: fixed.

A model tester found it on real nodes. Its capture failed, and a new hold was handed the dead one.

**Cause.** The webhook took any cancellation with the reason `abandoned` for the provider's own.

**Fix.** The provider marks its own cancellations in the payment's metadata, and reports all others.

**Test.** `test_a_hold_that_is_abandoned_by_hand_ends` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
