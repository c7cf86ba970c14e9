# J13: A full node can pass `--memory` while others are rebuilt

Status: fixed.

The project's own journal or manual admitted this, and a model that read them listed it. Earlier checks saw 560 MiB of 512, and 260 of 256. In `go run ./bench/stalls rebuild`, 0.4.0 took 691 of 512.

| Cause | Fix | Test |
| --- | --- | --- |
| Forwarded renewals piled up. | [J37](J37-saturated-small-nodes-stall.md) | |
| A leader slowed claims only for its own memory, though followers keep them too. A node of 256 MiB beside two of 512 took 331 in ten seconds. | Envelopes say how fast the sender's tasks may grow, and a leader keeps to its slowest follower. That node then took 259. | `TestClaimsKeepToTheRoomThatAFollowerHasLeft` |
| Tasks could fill 85% of the heap, and calls that pile up when a peer is lost take 17% more. | They may fill 77%. | `TestAFullNodeLeavesRoomForItsCallsAndForWorkThatHasBegun` |
| A new leader unpacks its tasks, and kept up to a quarter of their old pages. | It keeps a sixteenth while memory is short. | `TestANodeThatIsShortOfMemoryKeepsFewUnusedPages` |
| With cgo, the C allocator held up to 112 MiB for a cache of 64. A node crept to 521 MiB in 200 s. | The cache is a quarter smaller there. | `TestABudgetFitsItsLimitAndLeavesMostToTheHeap`, which checks only the arithmetic |

With all of these, `rebuild` peaked at 492 MiB with cgo and 465 without, and `rebuild-least` at 234 and 244 of 256. Those are single runs on a very busy host. Go's limit is soft, and the heap of a starved node came
close to it, so the default still [leaves a fifth of a container free](FB5-default-memory-fills-the-container.md). A node with less memory than its peers can still pass it a little, as above, since they let in more calls.

It costs a full follower's partitions their speed, even where the leader has room. Nodes of earlier releases neither send that rate nor heed it. [J19](J19-mending-holds-a-whole-history.md) is another way past the limit.
