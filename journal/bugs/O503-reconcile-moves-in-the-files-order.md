# journal/bugs/O503: reconcile moves a stay in the file's order

Status: fixed.

A model tester found it on real nodes. A statement had two moves, the newest first. The ledger kept the older nights, and granted the true ones again.

**Cause.** Lines of one purpose were applied as they came.

**Fix.** Moves wait for those with an earlier `made-at`, and are refused if that does not show their order.

**Test.** `TestAStayIsMovedInTheOrderOfItsCalls`.
