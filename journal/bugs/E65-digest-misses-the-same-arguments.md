# E65: the digest misses the same arguments

Status: fixed.

A tester (a model) found it while trying to break the fix of [E46](E46-stale-approval-still-gets-through.md). A refused approval paid when it came again, if its argument held a set, or if `self` had changed.

An argument that was no JSON was left out whole. The digest of [E64](E64-digest-harms-an-activitys-arguments.md) covers both.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_an_approval_that_is_out_of_date_stays_so_however_it_comes_back`.
