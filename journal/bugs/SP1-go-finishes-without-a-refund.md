# SP1: a Go step finishes without one of its refunds

Status: fixed.

Found by comparing the three SDKs' rules. A Go step refunds two returns. The first refund fails before it is sent, the code catches that, and the second succeeds.
The step then finished, and the first return was never refunded. An addition that was over its budget went the same way. Python and TypeScript answered UNMET.

**Cause.** The ledger judges a failure by its slot, which all calls of a sale share, so the SDKs judge a failed follow-up by its purpose and key. Go did so only after `ErrNotPerformed`.

**Fix.** Go does so after any failure, a panic included, unless the call was refused for how it was put. That is TypeScript's rule.

**Tests.** The last two scenarios of `test/conformance/scenarios/follow_ups.txt`. Both failed in Go before the fix.
