# X10: a close that cancels leaves a booking unlisted

Status: fixed.

An independent tester (a model) found it. The hotel's worker had no cancel function. `task close --cancel` counted the room as kept, said "It is settled" and exited with 0.

**Cause.** An effect with no amount and no span was taken for a mail. Listing all had been tried and undone, since every closed trip that had sent a mail then waited for a person.

**Fix.** From level 5 the close lists all that it leaves, and a provider of mails declares `nothing_to_undo`.

Test: `no_cancel.txt` among the ledger's scenarios.
