# Z20: a turn that cancels the only room and charges for it passes

Status: fixed.

A tester (a model) sent every pair of twelve calls on one room, and compared each `CheckTurn` with what sending the calls did. The room was
cancelled, and the charge, which needed it by intent, was then UNMET. 0.3.0 has the same code.

**Cause.** A turn judged no need that its calls change. Only one that they book cannot be judged yet.

**Fix.** A need that the turn only cancels from is judged by what would be left. No format changes.

**Test.** `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
