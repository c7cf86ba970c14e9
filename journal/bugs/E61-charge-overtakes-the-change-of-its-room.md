# E61: a charge overtakes the change of its room

Status: fixed.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md), which caused it before any release. A retry gathered a room's replacement, a repeated deposit and a balance. The balance was charged for the old room.

It was ranked as refusable, and so went before the change. But the deposit had made it grantable by then. A refusable call is now ranked again when its turn comes, which costs it a dry claim in Go and TypeScript.

Test: "a charge that a parallel repeat makes grantable does not overtake the change of its room" in `at_odds.txt`.
