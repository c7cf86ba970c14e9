# O313: settle key cannot import a refund

Status: fixed.

A tester (a model) found it. A key with `settle:bank` is denied the import of a refund, and the rest of the file is given up. `reconcile --apply` stops alike.

**Cause.** `recordFollowUp` in `internal/tools/backup/import.go` sends a `Report`, which needs the right `report`.

**Fix.** Follow-ups go through `Import`.

**Test.** `TestARecordedRefundKeepsItsKeyItsTokenAndItsPeriod`.

Script: `test/finds/operator/settle_key_cannot_import_a_refund.py`.
