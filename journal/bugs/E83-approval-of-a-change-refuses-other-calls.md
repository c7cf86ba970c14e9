# E83: the approval of a change refuses unrelated calls

Status: fixed.

A tester (a model) found it while trying to break the first fix of [E69](E69-charge-overtakes-a-change-once-nothing-is-owed.md), which caused it before any release. In Go and TypeScript every call waited for a change's guard, and was then Drift.

That wait is gone, with the one that it was for. The tester's script passes.

Tests: "a change with no needs does not wait for parallel calls" in `at_odds.txt`, and `behind_a_change.txt`.
