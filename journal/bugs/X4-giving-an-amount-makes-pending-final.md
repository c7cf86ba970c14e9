# X4: giving an amount makes a pending effect final

Status: fixed.

An independent tester (a model) found it. "Its amount is known now" on a pending import also made it final, and its charge was granted.

**Cause.** A manual EXISTS cleared the unknown amount, the pending mark and a refused cancellation all at once.

**Fix.** It does only the first of those that fits (`statedByExists`), whoever sends it. The console offers them in that order; see [X3](X3-right-as-it-is-writes-a-room-off.md).

**Test.** "A person's EXISTS says one thing at a time" in `internal/server/ledger/testdata/scenarios/late.txt`.
