# U406: after a restore an import still adds yen to a limit in dollars

Status: open.

A model tester found it on real nodes, in 07d5debb. While the ledger is held, 60,000 yen are imported under a compulsory limit in yen and another in dollars. They count at both. Release 0.7.0 has it too.

**Cause.** A petition gives only its first no. That is the first limit's RECOUNTING, which `stakesOfImport` takes to mean that all currencies fit.

**Tried.** Passing over RECOUNTING in the petition did not help. A held partition sends no mail, so no limit is heard at all.

**Test.** `test/finds/new-limits/import_after_a_restore_adds_yen_to_dollars.py`.
