# G206: TypeScript forgets a declined refund

Status: fixed.

A model tester found it. A stay in June made good a declined refund for May.

**Cause.** The SDK dropped the refund's span.

**Fix.** A Finish carries the failed call's purpose, key and sale, and the ledger judges it from what stands (`made_good.go`).

**Test.** "a stay in June does not make good a refund for May" in `sdk/typescript/test/approvals.test.ts`.
