# E81: a charge overtakes a second change

Status: fixed.

A tester (a model) found it while trying to break the first fix of [E69](E69-charge-overtakes-a-change-once-nothing-is-owed.md), which caused it before any release. Calls that waited for a change held no place, so a fare paid for the old flight.

That wait is gone.

Tests: "a change with no needs does not wait for parallel calls" in `at_odds.txt`, and `behind_a_change.txt`.
