# RX4: a declined replacement hides that its room had been cancelled

Status: fixed.

The exhaustive check found it, with a retry that runs another program. A step books the Savoy, cancels it and dies. Its retry is handed the Savoy, asks for a suite that `replaces` it, and is declined.
It finished, and nothing had told it that the Savoy was gone.

**Cause.** A replacement's grant counted as telling the retry. But only one that has cancelled its base itself shows that base.

**Fix.** The retry is misled again once such a claim comes to nothing, as after a declined swap. Its Finish is STALE.

**Test.** The case RX4 of `testdata/scenarios/retrace.txt`, in `internal/server/ledger`.
