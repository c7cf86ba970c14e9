# O310: restore forgets that workers can cancel

Status: open.

A tester (a model) found it. After a restore, a worker with no cancel function polls before one that has it. `task close --cancel` then lists the room as one that cannot be undone, and no worker ever gets it.

**Cause.** `restoreProvider` in `internal/server/frontend/restore.go` drops the catalog's `can_cancel`, so the wait of ten minutes is skipped.

Script: `test/finds/operator/restore_forgets_that_workers_can_cancel.py`.
