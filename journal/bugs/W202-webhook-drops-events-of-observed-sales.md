# W202: the events of an observed sale are dropped

Status: fixed.

A model tester found it on real nodes. A refund by hand of a charge from observe-only mode was never recorded, so a change of room charged it again.

**Cause.** An observer made up a wholly random token, which leads to no task. The webhook took `not_found` for another ledger's payment.

**Fix.** In all three SDKs an observer's token ends in its task's route, as the ledger's do. That serves every provider's webhooks, where a task in Stripe's metadata would have served one.

**Test.** `test_the_events_of_an_observed_charge_are_recorded` in `sdk/python/tests/test_stripe_sales.py`, and its twin in `sdk/typescript/test/stripe.test.ts`.
