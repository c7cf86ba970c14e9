# E69: a charge overtakes a change once nothing is owed

Status: fixed.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md), which caused it in Go and TypeScript before any release. A retry repeated its deposit, and its balance then paid for a room whose change was still in its 50 ms.

Calls skipped the order as soon as no inherited effect was owed. In all three SDKs they now still wait for a change that is in it.

Test: "a charge does not overtake a change that is still waiting, though nothing is owed any more" in `at_odds.txt`.
