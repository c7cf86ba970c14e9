# CI15: the checker of promises did not know that a refused cancel lists a room

Status: fixed.

A whole CI run failed in the audit of `TestTheNextReleaseRollsThroughALoadedCluster`. The test printed only the first 8,000 characters, which were all counts, so that complaint is lost. The same load on one node, with no faults, then gave one complaint in 850,000 events.

**Cause.** [XM8](XM8-a-planners-rooms-stay-unpaid.md)'s fix lists a later step's effect when a step that has had a failed call is refused its cancel. The outside model lacked that rule, so it rejected a right answer. That the lost complaint was the same one is likely, and not shown.

**Fix.** The model has the rule, and now demands the listing. The manual states it in full. The test prints the complaints without the counts, and `go test -artifacts` keeps its record.

**Test.** `TestARefusedCancelMustListWhatWasBookedMeanwhile` judges that record, with and without the listing.

The judge of `test/checks/sdks` lacked the same rule, and complained of one trip in a tester's record. It now accepts that listing under the manual's conditions.
