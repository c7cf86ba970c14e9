# R7: A node with a stuck shard is ready

Status: fixed.

An independent tester, a model, hung a node's disk while its only shard was reading. `/readyz` said 200 for 30 s and more, while no request was answered.

A shard that did not answer was described as it last had been. Now one whose pass began over 2 s ago makes the node unready. `TestAStuckShardShowsInTheVitals` and `TestReadiness` show it. The fix costs nothing.
