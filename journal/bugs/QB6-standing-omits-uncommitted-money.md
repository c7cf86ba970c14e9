# QB6: `GetStanding` leaves out the money of an effect that was never committed

Status: fixed.

An independent tester (a model) cancelled a FOUND charge of 2,000, and then reported UNDO_FAILED. The charge became a DUPLICATE, and was listed.
The entries came to 2,000 and `GetStanding` to 0, though the manual says that they add up.

**Cause.** `GetStanding` walks the list of commits, and a sale has an entry from when it is known to exist. So every FOUND, STRAY or late DUPLICATE had the same gap.
The answer only counted such claims, and a write-off took them out of that count too. [O6](O6-standing-omits-a-written-off-duplicate.md) had mended that for the command alone.

**Fix.** The answer has `uncommitted_totals`, in all three SDKs. It comes from the function that makes the entries. A task keeps it as a running sum, since a lost rack can leave it with 100,000 FOUND claims.
It is not in `totals`: programs charge by those, and must not charge for a room that no step has adopted.

**Tests.** `TestWhatStandsHasTheMoneyOfEffectsThatWereNeverCommitted`. The random trips of `TestEntriesNeverChangeAndAddUpAcrossAnUpgrade` now check the sum too.

**Cost.** An uncommitted duplicate that was written off stays in its task's memory.

**Old archives.** At first the sum lacked one that 0.6.0 had put in a big task's archive, since only claims in memory are added up. No index leads to those claims.
So a task with a summary from before level 5 has its history read once more, as it is loaded beside the loop or at its first `GetStanding`. Its next summary notes that.
`TestWhatStandsHasAWrittenOffDuplicateFromAnOldArchive` opens records that 0.6.0 wrote, and came to 300 for 2,300 before.
