# What the fixes of 0.8.0 cost

[The headline workloads](figures-of-0.7-and-0.8.md) ran three times each, in turn with 0.7.0, on a quiet host. None shows a cost beyond the noise.
Two earlier sets of runs were on a busy host, and say little. The second of them found [CI12](bugs/CI12-the-fleet-waits-for-a-claim-that-needs-a-person.md).

Half of that fleet's attempts pay for PY4, at the tenth of its calls that go to a lookup provider. In two runs, one and three of its 5,000 orphaned claims were left for a person.
Of the costs below, only the first was measured.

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
| No search frees a call without its token (PY4) | Two more writes for each call at a provider with a bound and no `needs_token`. A worker that dies between them needs a hit or a person. |
| Cancellations are checked as they go out (H10) | A round trip and a commit for each. None goes out while its task's partition is down. |
| Late copies are known (VE6) | A small write for each final refusal of a claim |
| Limits log their periods and changes (VB14, F206) | A record for each period. No limit changes while the directory is down. |
| Keys are trusted for an hour (J21) | A secured cluster stops after an hour without its directory. After a loss, an unconfirmed key stops all deadlines and retention. |
| Guards and the MCP proxy | A fact for each approved call. The proxy reads a folder for each call, and repeats a call twice if its answer is only an id. |
| The log has a ceiling (S205) | A rebuild may begin again and shed new tasks. Over a link slower than the writes, it ends only once they ease. |
| Leases overrun in an overload (VC6) | A dead attempt that nobody waits for is noticed up to 5 s later. |
| Requests read only what they show (RQ1) | Past a task's first 4 MiB, one more small record and one more seek for each large chunk |
| The Go SDK has no pool of calls | About four more allocations for each operation |
| Large tasks are mended in little memory (J19) | With no whole replica, a task of over 16 MiB is read twice. |
| A copy holds up only its own erasure (VE9) | A slow copy stores its partition's keys twice at the sender. |
| `grant.token` stops waiting (SP2) | An async tool fails its step in an outage that it used to wait out. |
| `salvage` prints a safe time (SG2) | Up to a minute more to reconcile, or much more from quiet folders of 0.7.0 |
| A yes goes to one guard (K703) | If a run fails before its guard takes a second unnamed yes, the retry asks again. The adapter wraps one more private method of LangGraph. |
| Only its own call mends a refused follow-up (K708) | A step that only corrects its capture stays UNMET (A702). |
| More replies count as lost (K706) | A tool's own error about broken JSON needs a person at a lookup provider (A709). |
| `reconcile` waits for pending lines (O790, C702) | A pending cancellation leaves its task listed until a later statement or a person settles it. |
| Imported calls are booked (O708, O711) | One retry after a restore may be STALE (U703). |

## Rulings that do not wait for level 6

Some fixes store nothing new, and keeping the old code beside them would have kept the bugs. During a roll these go by the partition's leader:
the matching of events, the sums of a sale, kept shares, the date of a grant, and refunds that ask no limit.
