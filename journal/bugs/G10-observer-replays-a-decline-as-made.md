# G10: observer replays a decline as made

Status: fixed.

An independent tester (a model) found it in d979f05. An observer left a declined refund disputed, and misjudged what followed a decline.

**Cause.** The replay committed a declined call, and then ended it.

**Fix.** The replay went in 4eab22e, and [observers refuse changes](causes.md#observers-kept-apart). A declined call is never sent to the ledger, so it can leave nothing there. The tester's declined refund and swap are now refused before any call. Its third case, a declined card and then a good one, was run again: nothing is listed, and the rerun is a `repeat`.

Tests: `test_a_declined_call_leaves_nothing_behind`, and "changes are refused" in `test/conformance/scenarios/observe_only.txt`.
