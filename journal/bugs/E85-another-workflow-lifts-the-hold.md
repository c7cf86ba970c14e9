# E85: another workflow lifts the hold on a stale approval

Status: open.

A tester (a model) found it while trying to break the fix of [E68](E68-activity-that-need-not-ask-is-stale-for-ever.md). 0.4.0 was worse. Two workflows of one step were each told Stale once, and one's approval then paid when a new run brought it. It widens [P38](P38-stale-approval-passes-the-third-time.md).

**Cause.** Refused approvals are kept by the activity's place alone. No fix was tried; they could be kept by workflow too.

Test: `test/known/run.py E85`.
