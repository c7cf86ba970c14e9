# H1: a second import revives a cancelled room

Status: fixed.

An independent tester (a model) imported a statement with a room that the ledger had booked itself, and was told that it was on record. The trip
cancelled the room, and the same import then recorded it as COMMITTED. The next booking was handed the cancelled room, and made no call.

**Cause.** An import with no token knew a repeat in two ways: by the first holder of its slot, and by a token derived from the row and the cluster's id.
The first ends when the effect leaves its slot. The second finds only earlier imports, and only until a restore. [B4](B4-import-after-restore-revives-booking.md)
and [B5](B5-import-records-moved-booking-twice.md) have the same cause.

**Fix.** `ledger/twins.go` indexes every receipt and amount that an effect has had, by slot and provider. An import that matches one is on record.
One that may match, because the amounts differ or a receipt is missing, is refused. The command lists the rows whose effects no longer stand.

The index is built from the history when an import first needs it, and is not stored. A stored index would have been missing from every big task
that 0.2.0 has summarized, and from any that an old node saves during an upgrade. A walk of `ListEffects` would cost the whole task for each row, and
misses an effect that was found and cancelled without a commit.

On the way: the token derived for an amendment was that of its imported base, if the slot and the receipt stayed. So it was refused, or with no amount
passed for a repeat. The base's token is now part of the derivation.

**Tests.** `TestAnImportOfWhatWasEverOnRecordChangesNothing` sends every effect's row again throughout random histories, with restores between. It failed at
its first seed without the fix. `TestAnImportFindsItsTwinInABigTaskAFewReadsAtATime` and the end of `import.txt` have the rest. The brute-force model
gained the rule for an effect with no receipt.

**A wrong guess.** At first any effect that had once been without a receipt made an import doubtful, even if it had one by now.

**Cost.** The first import into a task reads its history, 64 chunks for each try, and is `unavailable` until it has. The index takes about 100 bytes for
each effect while that task is in memory. A second booking with the slot, receipt and amount of a cancelled one needs a token. One with no receipt and no
token cannot be told from a repeat of an earlier import that had none, so it is reported as on record.
