# FE15: A fleet on 300 nodes does not recover from a rack's loss

Status: fixed.

An independent review (a model) found it in d979f05. Thousands of workers dialled at once, and their handshakes kept each other out. A client now keeps to [one
node](../home-node.md), and puts off other dials in a crowd.

The runs in [performance.md](../../docs/performance.md#more-nodes) show it: 2,000 workers on 300 nodes lost a rack, and 99% of the orphans were resolved in 12 s. They need
120 machines, and were not repeated for this entry.

Tests: `TestANewWorkerOfACrowdedClusterPutsOffItsDialsAndPolls` and `TestAFewStreamsAtEachOfManyNodesAreACrowd`.
