# J26: Two wrong answers in runs that shared their folders

Status: not a bug.

The project's own journal admitted this, and a model that read it listed it. Seven scenarios had run twice at once in the same folders; see
[independent-check.md](../independent-check.md). Both answers were staged on real processes, with folders of their own.

- A held ledger answered an old `Commit` with success. It does so only for the repeat of one that had landed, as [the protocol](../../docs/protocol.md#repeats) says, and
  refuses any other. `TestARestoredClusterGrantsNothingUntilReleasedAndReusesNothing` in `test/backup` sends both.
- A tombstone did not answer CLOSED. That did not repeat. Each test in `test/erasure` retries its tombstones after all nodes were killed, and one of them after a
  rebuild. A second run that empties the first one's folders would explain it, but those records are gone.
