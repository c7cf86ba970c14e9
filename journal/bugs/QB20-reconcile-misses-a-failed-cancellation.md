# QB20: reconcile misses a cancellation that failed

Status: fixed.

An independent tester (a model) found it. A statement had a cancellation as succeeded and as failed. All its lines matched, and `--apply` cancelled a sale whose webhook had reported the failure.

**Cause.** Only a call's line was compared with the others that have its id. A cancellation's now is too, and a DUPLICATE is left to a person.

Test: `internal/tools/reconcile/testdata/verdicts.txt`.
