# Q15: a change of its room takes a dead step off the list

Status: fixed.

An independent tester, a model, found it. A booking step died after its room and was listed. A swap of the room unlisted it, and its retry was UNDONE. The new room stood unpaid.

The cause and the fix are those of [Q6](Q6-overtaken-step-leaves-a-trip-unpaid.md). The old room is listed if nothing needs the one in its place. I first meant
the new room to take the mark on, but the changing step's own retry would have cleared that.

`internal/server/ledger/testdata/scenarios/overtaken.txt` shows it, and failed before the fix.
