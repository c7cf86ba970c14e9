# C706: a repeated decline kills the cluster

Status: fixed.

A model tester found it on real nodes. A step was declined a refund, changed its room and failed. Its retry made each leader panic in turn. No release had it.

**Cause.** The fix of R607 looked for the declined call twice. The second search had the request as it was judged, with the sale's new total for its amount, and found nothing.

**Fix.** The verdict keeps what the first search found.

**Test.** `declined_totals.txt` among the ledger's scenarios.
