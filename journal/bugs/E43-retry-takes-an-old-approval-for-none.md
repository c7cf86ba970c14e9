# E43: a retry takes an old approval for none

Status: fixed.

A tester (a model) found it in 0.4.0. It bypassed the fix of [X7](X7-temporal-approval-outlives-the-upgrade.md). If 0.2.0 had paused, and the approved activity's first try was lost before it began the step, its retry charged 900 on an approval of 300.

Only a first try took earlier attempts with no record for a pause. Now any does.

**Cost.** A retry is refused as Stale, once, if its earlier tries left no record and what it needs has changed since. That takes a worker of 0.2.0, or one that died within the step's first writes.

Test: `test_an_activity_whose_pause_left_no_record_pays_only_if_nothing_has_changed`.
