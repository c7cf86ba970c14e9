# RU30: a turn is UNDONE though its calls would pass

Status: fixed.

Seed 14056958 of test/model found it. A later step replaced a room, and the new one ended. An earlier step's turn cancelled that and booked again. It was refused, while the same calls passed one by one.

**Cause.** The cancel of an ended effect makes its step the last to have changed that slot. A turn's dry run counted only cancels of what stands.

**Fix.** It counts both.

Test: RU30 in `rare.txt`, among the ledger's scenarios.
