# W213: TypeScript revives a sale that was refunded by hand

Status: fixed.

A model tester found it on real nodes. The ledger had 300 paid, and Stripe 0.

**Cause.** After a cancellation's refund had failed, the webhook counted only the provider's own refunds.

**Fix.** It counts all of them, as Python does.

**Test.** "a failed cancellation that support has made good revives nothing" in `sdk/typescript/test/stripe.test.ts`.
