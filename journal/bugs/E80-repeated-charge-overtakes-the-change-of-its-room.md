# E80: a repeated charge overtakes the change of its room

Status: fixed.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md), which caused it before any release. The charge was handed the old 300, which the room's change then refunded. The step finished unpaid.

That part of the fix is undone in all three SDKs: a change with no `needs` goes at once again.

Tests: "a change with no needs does not wait for parallel calls" in `at_odds.txt`, and `behind_a_change.txt`.
