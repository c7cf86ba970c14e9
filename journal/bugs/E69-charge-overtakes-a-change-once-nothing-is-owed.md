# E69: a charge overtakes a change once nothing is owed

Status: fixed.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md), which caused it before any release. A retry repeated its deposit, and its balance then paid for a room whose change was still in its 50 ms.

Having calls wait for such a change caused E81 and E83. That part of the fix is undone in all three SDKs: a change with no `needs` goes at once again.

Tests: "a change with no needs does not wait for parallel calls" in `at_odds.txt`, and `behind_a_change.txt`.
