# N106: a close that keeps cuts a replacement in half

Status: fixed, but for a limit.

A model checker found it under load. A room was being cancelled for a replacement when its task was closed. The cancellation went on, and no step could book the new room.

**Cause.** The log did not say whether a worker had had the chore. The first fix ignored that, and brought [OR12](OR12-dropped-cancellation-had-been-made.md).

**Fix.** Its first hand-out is logged. Until then, a close that keeps drops it, under any leader. See [the decision](../unwanted-chores.md).

**Test.** `unwanted.txt` and `hand_out.txt` among the ledger's scenarios.

**The limit.** A worker that was handed the chore and is silent may have cancelled the room or not. Only repeating the cancellation settles that, so the room is LOST.
