# X10: a close that cancels leaves a booking unlisted

Status: open.

An independent tester (a model) found it. The hotel's worker had no cancel function. `task close --cancel` counted the room as kept, said "It is settled" and exited with 0. The room was listed nowhere.

**Fixed for an effect with an amount or a span.** The close now lists it as CANCEL_REFUSED, as it did one that a charge needs. `testdata/scenarios/no_cancel.txt` has the case.

**Open for one with neither,** which is what the script books. The ledger has nothing by which to tell it from a mail. Listing all was tried and undone: every closed trip that had sent a mail
waited for a person, and was never erased. The released scenario "a close goes on past an effect that nobody can cancel" also demands that a flight with no amount and no span is not listed, so no rule
passes both it and the script. A provider would have to say whether its effects matter.

Test: `test/known/run.py X10`.
