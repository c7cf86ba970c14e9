# O6: `task standing` omits a duplicate that was written off

Status: fixed.

An independent tester (a model) wrote off a late room beside the one that was booked again. The command counted one room, and gave no warning.

**Cause.** `GetStanding` lists only what was committed, and a write-off also takes a claim out of its count of uncommitted ones. The command also listed an effect as cancelled after its cancellation had failed, since it kept whatever had once been COMPENSATED.

**Fix.** `task standing` and `task show` take such effects from the history, and add them to the totals. An amendment adds its difference, as in [O4](O4-late-amendment-is-spent-twice.md). A claim's state is that of its last move.

**Test.** `TestAWrittenOffDuplicateIsAddedUp`, `TestWrittenOffAmendmentsAddWhatTheyChanged` and `TestAnEffectWhoseCancellationHasFailedIsNotListedAsCancelled`.

**Cost.** `task show` and `task standing --json` read the history. `task show` leaves the totals of a task with over 1,000 claims to `task standing`.
