# X1: an import in a half-upgraded cluster drops its terms

Status: fixed.

An independent tester (a model) upgraded two nodes of three, and ran `import --pending yes` and `--needs`. Where the leader was old the command exited with 0, and
the effect was recorded without them. A charge was then granted for a room that was only pending. No release had this bug.

**Cause.** Only a new leader tested the level. `wire.Command.Level`, by which the node that takes a request refuses it, had no case for imports.

**Fix.** It has one now, and one each for `Mark`'s `amount` and `GetStanding`'s `overlapping`, which had the same mistake. An old node that the command calls
would drop the fields itself, so the command first asks for the level. [X9](X9-level-1-drops-what-the-command-asks.md) has the same cause.

**Tests.** `TestAFieldThatAnOldLeaderWouldDropNeedsItsLevel` and `TestNoRowIsSentToANodeThatWouldDropItsTerms`.

**Left as they are.** A finding's `receipt_only` and `covers_amendments` pass: an old leader treats that finding as it treats an old worker's, and a refusal
would have the cancellation made again and again. The other new fields only ask for more in the answer, or cause a refusal where they are ignored.

**Cost.** One `Status` for a file that has such terms.
