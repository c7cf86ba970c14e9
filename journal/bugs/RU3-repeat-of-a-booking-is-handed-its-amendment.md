# RU3: a repeat of a booking is handed its amendment

Status: fixed.

Seed 8175010 of test/model found it. A strict retry was refused over its room, amended it, and then repeated the booking. It got the amendment's receipt in place of the booking's.

**Cause.** That of [OR16](OR16-finish-drifts-over-its-own-amendment.md), in a second place. All three readers of that link now share `amendedByOther`.

Test: `rare.txt` among the ledger's scenarios.
