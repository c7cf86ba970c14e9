# failed_refund_is_swallowed: a failed refund is swallowed

Status: fixed.

An independent tester (a model) found it. A refund's webhook was reported as ENDED, and its later failure as UNDO_FAILED. The bank kept the money, and nothing was listed.

**Cause.** The ledger took the two for an effect that had ended despite a failed cancellation. But the ENDED may be word of that very cancellation.

**Fix.** Nothing in the reports tells which, so the claim is listed as CONTRADICTED, in either order (`doubtEnd`). A person's ENDED lists nothing.

**Test.** `reports.txt`, and "ENDED may be word of the very refund that failed" in `internal/server/ledger/testdata/scenarios/late.txt`.

**Cost.** A duplicate that does end later must be taken off the list by hand.
