# E46: an approval that was found stale still gets through

Status: fixed.

A tester (a model) found it while trying to break the fix of [E30](E30-old-approval-passes-after-one-refusal.md). The approval still paid after a reset to the workflow's start, or if the worker died before Temporal had heard of the refusal.

That fix trusted the run to have heard, and knew another run's activity only by its number. Now an activity with the refused one's arguments is held to the old view too, until one pauses.
Holding every activity would have refused for ever one that books before it asks. For that reason equal arguments count only if the pause had others: otherwise they do not show the approval.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_an_approval_that_is_out_of_date_stays_so_however_it_comes_back`.
