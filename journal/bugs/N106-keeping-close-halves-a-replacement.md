# N106: a close that keeps cuts a replacement in half

Status: open in part, as the last paragraph says. Before that: fixed, unless a worker may have had the chore. The first fix brought [OR12](OR12-dropped-cancellation-had-been-made.md).

A checker (a model) found it under load in 0.6.0. A room was being cancelled for a replacement when its task was closed. The cancellation went on, and no step could book the new room.

**Fix.** After the close, the leader takes that cancellation back, and drops it if no worker has had it. See [unwanted-chores.md](../unwanted-chores.md).

Test: `unwanted.txt` among the ledger's scenarios.

**Still open.** A close that keeps still cancels the room (listed as LOST). The trigger: It comes during a replacement, and a worker may have had the chore, or the leader changes. It has no failing test yet.
