# F204: `watch` stays silent at a node that is cut off

Status: fixed.

A model tester found it on real nodes. It posted nothing, said nothing and tried no other address.

**Cause.** A page in which no partition had answered counted as an answer.

**Fix.** To a reader that has begun, the node answers `unavailable` instead, so the SDKs' readers move on too. If only some partitions stay unreached for `--timeout`, `watch` says so and picks a node again, and `--once` fails.

**Test.** `TestANodeThatReachesNoPartitionSendsTheFeedsReadersAway` and `TestWatchLeavesANodeThatReachesOnlySomePartitions`.
