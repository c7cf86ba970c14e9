# E63: a fresh approval is stale for ever

Status: fixed.

A tester (a model) found it while trying to break the fix of [E30](E30-old-approval-passes-after-one-refusal.md), which caused it before any release. A workflow that continued as new between question and answer was refused on every later approval.

A refused activity's number was forgotten only if one with that number paused. Now any pause forgets it. So once a new question is open, the next approval is taken as its answer, also after a reset.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_each_workflow_that_asked_has_its_own_approval`.
