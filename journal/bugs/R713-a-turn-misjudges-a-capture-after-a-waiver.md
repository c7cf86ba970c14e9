# R713: a turn misjudges a capture after a waiver

Status: fixed.

A model tester found it on real nodes. A turn that held and captured was judged without the refund that its capture would take off.

**Cause.** The fix of R603 left out the sales that a turn only plans.

**Fix.** A planned capture takes such refunds over too.

**Test.** `waived_refunds.txt` among the ledger's scenarios.
