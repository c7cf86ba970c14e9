# QB24: reconcile passes other money for a sale that has gone

Status: fixed.

An independent tester (a model) found it. Two charges and one refund matched a charge that had ended. So did a failed charge with a refund, and a captured amount matched a released hold.

**Cause.** Once both sides showed that a sale had gone, its lines were not compared. A line with no purpose also passed for a hold. A sum for each sale would not do, since a statement's period may cut a sale in two.

Test: `internal/tools/reconcile/testdata/verdicts.txt`.
