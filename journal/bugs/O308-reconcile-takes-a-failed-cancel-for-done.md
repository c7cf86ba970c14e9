# O308: reconcile takes a failed cancel for done

Status: fixed.

A tester (a model) found it. A sale that the ledger lacks is called "undone", and is not imported, though its cancellation or full refund has failed, or an addition still stands. It exits with 1, as for a sale that needs nothing.

**Cause.** `undoesIt` in `judgeSale`, in `internal/tools/reconcile/verdicts.go`, heeds neither a line's status nor the sale's other lines.

**Fix.** A sale's fate comes from the sum of its final lines.

**Test.** `TestVerdicts`.

Script: `test/finds/operator/reconcile_takes_a_failed_cancel_for_done.py`.
