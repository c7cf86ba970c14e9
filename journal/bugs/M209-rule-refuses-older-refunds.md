# M209: a compulsory account refuses older refunds

Status: fixed.

A model tester found it on real nodes. After a rule for a limit in dollars, a sale in euros could not be refunded.

**Cause.** The rule's account was added to the follow-up, and asked about its currency.

**Fix.** A capture, a release, a refund or an `add` below 0 has just its sale's limits, and asks none of them.

**Test.** `TestARefundAsksNoLimit` in `internal/server/ledger`.
