# E66: a charge does not wait for a swap

Status: open.

A tester (a model) found it in 0.4.0. A retry that was refused as Differs asks again with swap, and starts the charge that needs the room beside it. The charge is Drift, and must be asked for again. With replace it waits.

The likely cause is that the old room is accounted for only when the swap commits, and that the drift guard is judged before the needs. There was no time to try a fix.

Test: `test/known/run.py E66`.
