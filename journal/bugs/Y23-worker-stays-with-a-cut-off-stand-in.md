# Y23: a worker stays with a stand-in on the small side of a split

Status: fixed.

A tester (a model) found it while trying to break the fix of [N1](N1-one-partition-stops-all-checks.md), which caused it. A claim in a whole partition got no check in 45 s.

**Cause.** If any partition has its majority on the small side, it stands in for the queue there. Empty polls then succeed, so no SDK looked for another node.

**Fix.** For one second in eight, a node refuses the polls that it would send to a stand-in. The script's claim is now checked after 7 s.

**Cost.** While a queue's partition is down for everyone, its workers move from node to node, and lose up to an eighth of their time.

**Test.** `TestAStandInSendsAnIdleWorkerAway`.
