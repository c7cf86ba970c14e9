# E66: a charge does not wait for a swap

Status: fixed.

A tester (a model) found it in 0.4.0. A retry that was refused as Differs asks again with swap, and starts the charge that needs the room beside it. The charge is Drift, and must be asked for again. With replace it waits.

**Cause.** The old room is accounted for only when the swap commits, and the ledger judges the drift guard before the needs.

**Fix.** That of [E84](E84-charge-overtakes-a-guarded-change.md): the charge waits in the SDK until the swap has ended.

Test: "a new charge waits for the swap of its room" in `behind_a_change.txt`.
