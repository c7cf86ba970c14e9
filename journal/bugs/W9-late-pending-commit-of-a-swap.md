# W9: the late pending Commit of a swap cancels the old room

Status: fixed.

An independent tester (a model) found it. A swap's pending `Commit` was refused, the swap became FOUND, and a copy of that `Commit` committed it. The attempt then cancelled the new room, and had none.

**Cause.** The ledger judged the copy by the claim's new state.

**Fix.** A pending `Commit` of a FOUND swap gets the first copy's answer, UNRESOLVED. Only adoption or a final `Commit` completes it.

**Test.** "The late copy of a swap's pending Commit" in `internal/server/ledger/testdata/scenarios/late.txt`, and `test/model`.
