# E85: another workflow lifts the hold on a stale approval

Status: fixed.

A tester (a model) found it while trying to break the fix of [E68](E68-activity-that-need-not-ask-is-stale-for-ever.md). 0.4.0 was worse. Two workflows of one step were each told Stale once, and one's approval then paid when a new run brought it.

**Cause.** Refused approvals were kept for the whole step, by the activity's place. So the second workflow's first refusal counted as a second one, which ends the hold. Another workflow's question ended it too.

**Fix.** Each workflow's record has its own hold, which only its own activities end. The step's hold is written as before, for workflows that have no record and for older workers.
Starting a new workflow from the holds of all others was rejected: where each question and answer is a workflow of its own, nothing would end them.

**Cost.** A workflow with nothing to ask is refused twice, also if another was refused before it. A worker of an earlier release still goes by the step's hold.

Tests: the three `test_another_workflows_…` in `test_temporal.py`.
