# G207: Go forgets a declined capture

Status: fixed.

A model tester found it. One guest's capture made another's good.

**Cause.** The SDK named a failed follow-up without its sale.

**Fix.** A Finish carries the failed call's purpose, key and sale, and the ledger judges it from what stands (`made_good.go`).

**Test.** `oneGuestsCaptureDoesNotMakeAnothersGood` in `client/approval_test.go`.
