# E62: another workflow's change counts as approved

Status: fixed.

A tester (a model) found it while trying to break the fix of [E36](E36-approved-retry-is-stale-over-its-own-change.md), which caused it before any release. A second workflow swapped the room, and the first one's approval of 300 then charged 900.

The view of earlier tries was journaled by the approval alone, which the second workflow had borrowed. It is now also by the job.

Test: `test_an_approval_does_not_cover_what_another_workflow_has_done_since`.
