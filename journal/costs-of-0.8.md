# What the fixes of 0.8.0 cost

Only the first row was measured. The others follow from the code. The headline figures have not been taken again.

| Fix | Cost |
| --- | --- |
| An answer has one owner (X201) | The rules make 26 allocations and 3.7 KB of garbage for an effect, where they made 3 and 1.4 KB. The limits of `cost_test.go` rose with them. |
| [The call book](call-book.md) | A note for each call that follows, needs or meets an effect |
| Approvals keep their terms | One or two dry claims at a pause for each priced call. A streamed graph holds its last chunks until the pause is stored. |
| A sale is summed from its parts | Each move of a follow-up reads its sale. A change of a booking reads up to 1,000 charges. A pending refund holds up its closed task's erasure. |
| Time served | An idle partition writes an entry every 2 to 60 s. With a namespace's period, it reads all its histories about daily. Backups have format 3. |
| A backup is checked whole (Z203) | Each run reads its whole folder, and `--follow` reads for a tenth of its time. |
| Keys are copied strictly | After `--restored` or a vouch, workers wait for `key confirm`. A standby shows up to 0.5 s more lag. |
| Waiting tasks are shelved (L201) | A new leader reads them all before chores go out. Deadlines and retention are late while memory is short. |

## Rulings that do not wait for level 6

Some fixes store nothing new, and keeping the old code beside them would have kept the bugs. During a roll these go by the partition's leader:
the matching of events, the sums of a sale, kept shares, the date of a grant, and refunds that ask no limit.
