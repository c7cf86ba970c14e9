# K22: a turn passes although it would swap a later step's deposit

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The turn's room was booked, and its charge was then UNDONE.

**Cause.** The deposit counted as about to be unfounded if the turn changed what the *new* charge needs.

**Fix.** It counts only if it has needs itself, and rule 1 is waived only if the turn changes those.

**Test.** `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
