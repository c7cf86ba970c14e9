# XG15: a refund with no check finds no sale

Status: fixed.

A model tester gave a charge's route a check, and its refund's none. Every refund was `no_such_sale`.

**Cause.** The two routes were named as two providers, and a follow-up must be at its sale's.

**Fix.** A follow-up takes its sale's provider.

**Test.** `TestARefundIsAtItsSalesProviderWhateverItsCheck`.
