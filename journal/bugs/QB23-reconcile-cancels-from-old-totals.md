# QB23: reconcile works a fee out from old totals

Status: fixed.

An independent tester (a model) found it. One run confirmed a refund of 80 from 300, and cancelled the sale for 220. The ledger kept 80 as a fee.

**Cause.** The fee came from the sale as it was listed, before the run's other fixes.

Test: `TestACancellationComesAfterItsSalesOtherFixes` in test/backup.
