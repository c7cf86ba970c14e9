# E30: an old approval passes after one refusal

Status: fixed.

A tester (a model) found it in 0.4.0. Under Temporal, an approval of 300 was refused as Stale. A twin workflow, or the same one after a reset, then charged 900 on it.

**Cause.** A step had one record of its question. The refusal moved that to the present view, so that the workflow could ask again, and every other workflow and run inherited it.

**Fix.** The record keeps each workflow's question, and the view of each refused approval by its activity's number. Another run's activity with that number acts on the old view until one pauses.
Holding all other runs to it would have refused for ever a workflow that is started afresh and books before it asks.

**Cost.** A workflow whose refused activity was its first, and which makes an affected call before it asks, must catch `Stale` and go on in the same run.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_an_approval_that_is_out_of_date_stays_so_however_it_comes_back`.
