# M224: a refund waits for its account's partition

Status: fixed.

A model tester found it on real nodes. It was `unavailable` while that partition was down.

**Cause.** It asked the account about an amount of 0.

**Fix.** A capture, a release, a refund or an `add` below 0 has just its sale's limits, and asks none of them.

**Test.** `TestARefundAsksNoLimit` in `internal/server/ledger`.
