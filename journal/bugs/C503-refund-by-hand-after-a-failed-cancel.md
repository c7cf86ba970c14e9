# C503: a refund by hand after a failed cancellation is dropped

Status: fixed, but for a limit.

A model tester found it on real nodes. Support refunded 200 of 300, and the next cancel was told 300.

**Cause.** A DUPLICATE took no part, and was only listed.

**Fix.** The refund comes off what is paid, and goes back on if it fails.

**Test.** `half_cancels.txt` among the ledger's scenarios.

**The limit.** An event for the whole sale or for exactly one part may be that of the failed cancellation's own refund, whose id the ledger need not know. It only lists the sale.
