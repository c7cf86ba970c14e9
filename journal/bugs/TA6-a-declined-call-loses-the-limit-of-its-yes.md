# TA6: a declined call loses the limit of its yes

Status: fixed.

A model tester found it, in all three SDKs. A loop had a yes to paying Ann 300, which was declined, and then a yes to Bob, who was paid. In the retry Ann's tool gave 900 to `grant.charged`. That was paid, and nothing was listed.

**Cause.** The ledger knows only the calls that the newest question lists, and Bob's did not list Ann's.

**Fix.** A question lists each approved call until that has got its effect.

**Tests.** `test_a_declined_call_is_still_held_to_its_amount_after_a_later_yes`, and the same in TypeScript's `guards.test.ts` and Go's `approval_test.go`.
