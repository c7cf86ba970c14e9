# Y20: at a stand-in, an old worker makes pending bookings final

Status: fixed.

A tester (a model) found it while trying to break the fix of [N1](N1-one-partition-stops-all-checks.md), which caused it. The time for newer workers to show themselves was counted from the start of the
leadership, and so was over when a stand-in's queue was made. It now counts from then.

Test: `TestAStandInGivesNewerWorkersTimeToShowThemselves` in `internal/server/chores`.
