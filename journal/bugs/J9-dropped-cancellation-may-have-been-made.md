# J9: a dropped cancellation may have been made

Status: fixed.

The project's own journal admitted it. A worker cancels an effect and dies, and then no worker has a cancel function. The cancellation was dropped, and the effect counted as
kept though it was gone.

**Cause.** A dropped cancellation left no loose end.

**Fix.** It is listed as CANCEL_REFUSED. Only a leader's memory knows whether a chore was handed out, so every dropped one is listed. The ledger cannot
find out by itself, since a check does not tell a cancelled effect from a standing one.

**Test.** "A cancellation that is dropped" in `internal/server/ledger/testdata/scenarios/late.txt`.
