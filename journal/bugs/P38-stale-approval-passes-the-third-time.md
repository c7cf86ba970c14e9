# P38: a stale approval passes the third time

Status: fixed.

It is what the fix of [E68](E68-activity-that-need-not-ask-is-stale-for-ever.md) left, as its author (a model) saw. Under Temporal an approval that was out of date paid if two refusals of it were lost, or its workflow was reset twice.

**Cause.** A boolean does not say which question it answers. This bug's script and E68's test gave the adapter the same activities with the same arguments, and wanted opposite answers.
So no rule over what an activity is told could pass both, and digests of its arguments and counts of its refusals only moved the hole.

**Fix.** An approval is the id of a [stored turn](../stored-turns.md), which the workflow passes back. That id is STALE for ever, and an activity that brings none has a fresh view.
An activity that does not say which it brings is held to its first question. Once that is stale it fails as `ApprovalUnnamed`, with the upgrade step.

Tests: `test_an_approval_that_is_out_of_date_stays_so_however_it_comes_back`, and `approvals.txt`.
