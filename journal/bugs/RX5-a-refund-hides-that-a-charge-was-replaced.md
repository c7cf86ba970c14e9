# RX5: a new refund hides from a retry that its charge was replaced

Status: fixed.

The exhaustive check found it, for calls that skip the call book. A step charges an Amex, replaces that by a Visa, and dies. Its retry asks for the Amex, and is handed it on the guess that it will go on to the Visa.
It made a new refund instead. That went to the Visa, and so accounted for it. The step finished on a charge that had gone.

**Fix.** From level 7 on such a follow-up is DRIFT, until the retry has repeated or kept the replacement.

**Test.** The last case of `testdata/scenarios/replay.txt`, in `internal/server/ledger`.
