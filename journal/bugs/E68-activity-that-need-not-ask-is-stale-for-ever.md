# E68: an activity that need not ask is stale for ever

Status: fixed.

A tester (a model) found it while trying to break the fix of [E46](E46-stale-approval-still-gets-through.md), which caused it before any release. After Stale, an activity that had no approval to drop and nothing to ask was refused every time.

It looks just like one whose refusal was lost. So the hold now ends with its second refusal, which leaves [P38](P38-stale-approval-passes-the-third-time.md). The cost is that such an activity is refused twice.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_an_activity_that_need_not_ask_again_is_not_refused`.
