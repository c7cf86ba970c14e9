# XO5: a declined refund makes its retry's line ambiguous

Status: fixed.

A model tester restored a backup with a declined refund, which a retry had made since. Its line could never be recorded, so the next retry refunded again.

**Cause.** A VOID call did not count as one that had failed.

**Fix.** It does for a line with a new token. A line with no token may still be that call.

**Test.** The last case of `internal/tools/reconcile/testdata/verdicts.txt` with a VOID refund.
