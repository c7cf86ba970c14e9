# M212: a failed last capture cannot be made again

Status: fixed.

A model tester found it on real nodes. A capture with `releases_rest` failed, and the same key was then CONFLICT.

**Cause.** It counted as a capture of 0 that had released everything.

**Fix.** A failed part counts for nothing.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
