# VD3: limited key renews anothers lease

Status: fixed.

The project's own manual admitted it. A limited key could keep another's step from being retried.

**Cause.** Renewals were not tied to a key. **Fix.** A key with a scope renews only what it began. A cancel still sets off `on_loss`, which the charge's maker asked for.

**Test.** `TestALimitedKeyRenewsOnlyItsOwnAttempts`.
