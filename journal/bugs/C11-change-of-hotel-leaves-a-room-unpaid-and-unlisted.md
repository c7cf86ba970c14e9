# C11: a change of hotel can leave a room unpaid and unlisted

Status: fixed.

An independent tester (a model) suspected it from the code of 0.4.0, and a transcript showed it. A step cancels the charge and the room, books another room and dies. Its retry finishes without paying, and nothing is listed.

**Cause.** It is the rest of [J3](J3-cancelled-charge-is-never-made-again.md). The charge left the list when its last room went, and forgot what it had needed.

**Fix.** From level 4 such a charge is *moot* until its step finishes: it is not listed, but keeps its needs, and is UNPAID again when one of them is booked.

**Test.** Three cases in `wanted.txt` in `internal/server/ledger/testdata/scenarios`. The model has the rule too.
