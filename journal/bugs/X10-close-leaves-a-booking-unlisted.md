# X10: a close that cancels leaves a booking unlisted

Status: fixed.

An independent tester (a model) found it. The hotel's worker had no cancel function. `task close --cancel` said "It is settled" and exited with 0, and the room was listed nowhere.

**Cause.** The close listed an effect that it could not cancel only if a charge needed it. review.md promised more than protocol.md.

**Fix.** It lists each one as CANCEL_REFUSED, also a FOUND one that it adopts (`listIfKept`). Both models follow.

**Test.** "A close lists each effect that it must leave standing" in `internal/server/ledger/testdata/scenarios/late.txt`, and `no_cancel.txt`.

**Cost.** Such a task is not settled, and so does not shrink, until a person has written each effect off. That includes effects which can never be undone, such as emails.
