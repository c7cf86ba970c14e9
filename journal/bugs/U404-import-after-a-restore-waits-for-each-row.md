# U404: after a restore each imported row waits two seconds

Status: fixed.

A model tester found it on real nodes, in 07d5debb. While the ledger is held, 15 rows of one trip with a currency and an account take 30 s to import. They took 0.1 s. Release 0.7.0 is right.

**Cause.** `stakesOfImport` in `ledger/asks.go` asks the account, which says RECOUNTING. `MayPass` is true of that, so the petition uses up its patience.

**Fix.** A held partition sends no mail, so the ask could never be answered. An import now asks nobody during a hold, as in 0.7.0. U406 remains.

**Test.** `TestAnImportDuringAHoldAsksNoLimit` in `internal/server/ledger`, and `test/finds/new-limits/import_after_a_restore_waits_for_each_row.py`.
