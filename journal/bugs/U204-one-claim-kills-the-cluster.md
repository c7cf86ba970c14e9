# U204: one claim kills the cluster

Status: fixed.

An independent tester (a model) found it in b9761348. A claim with `priced_on` and no `needs` killed each leader in turn.

**Cause.** Its refusal took the first of no claims. **Fix.** It is STALE.

**Test.** `TestAClaimThatIsPricedOnEffectsButNeedsNoneIsStale`.
