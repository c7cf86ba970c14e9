# S1: a large answer never gets through a node that forwards it

Status: fixed.

An independent tester (a model) limited the links to 100 Mbit/s, and sent a `Begin` with 9 MiB of decisions to a follower. For 30 s it was
`unavailable`, while the leader sent the answer over 35 times. The same causes failed `decisionsOutliveAttempts` on two slow CI hosts.
This file has the causes that S1, [S2](S2-one-large-write-unseats-leaders.md) and [S3](S3-largest-settle-on-slow-links.md) share.

| Cause | Fix | Test |
| --- | --- | --- |
| Pings and heartbeats shared a connection with data, so a frame that took 300 ms made its sender look dead. | They have their own, with votes and small renewals. A full inbox no longer drops small envelopes. | `TestSignsOfLifePassAFrameThatNobodyReads`, `TestALeaseIsRenewedPastATransfer` |
| A forward was given up after 2 s, whatever had become of it. | Its leader answers a reminder with "working". A node that is in the middle of a long transfer tells the sender, and both wait. | `TestALargeWriteCrossesSlowLinksOnceAndUnseatsNobody` |
| A stream was silent while a request arrived, while the reader copied it, and while a result was encoded. | Keep-alives go out in all three. | `TestAStreamIsKeptAliveWhile...` |
| The Go client counted its own encoding and decoding as the node's silence. | It does not. | Only the slow-memory run below |
| A lease ran out while the answer to its `Begin` was on the way. The SDKs began again, with the same result, three times. | A large answer prolongs the first term. | `TestAnAttemptOutlivesTheSlowAnswerToItsBegin` |
| A shard that was held up for 1.5 s lost its leaderships to a node that then stalled on the same task. | Followers that stall too wait longer. | `TestABusyLeaderIsWaitedForLongerByFollowersThatStallToo` |

The tester's library makes the first touch of memory slow. At 12 MB/s, `TestOnACluster` failed in 3 of 3 runs of the last release.
It now passed 10 runs in a row, unchanged, with the slowest transport at 16 to 23 s of its 30. **With the race detector as well, it passed only 3 of 5.**
The one failure that I traced sent every request once, and ran out of time: a `Begin` of 9 MiB takes 13 s of fresh memory there.

**Wrong guesses.** I expected the two connections and the patient forward to be enough. With them no leader changed, and the test still failed in 2 of 2 runs.
A trace of its requests showed three `Begin`s with three ids, which was the lease. I also took `slices.Grow` for harmless. It clears fresh memory in one
step, which I believe let a collection stop the whole process. I replaced it where buffers are large, and did not measure that apart.
When I parted envelopes I listed their fields by hand, and a field that was added in the same hour was dropped. `TestSplitLosesNoField` found that.

**The client's other suspect tests.** `TestFailover`, `aCrashedAttemptSaysNothing` and `aTakeoverCancelsTheCall` are unchanged.
They pass with slow memory, and with 12 busy loops on each of two cores. The last two count `Begin`s or epochs, which the changes of leader had added to.
With syncs 150 ms longer, all of `TestFailover` still runs out of its one budget of 30 s, for 60 `Begin`s and 30 steps in a row. I did not try 32 busy loops.
Two had [causes of their own](S5-abandoned-claim-keeps-its-slot.md).

**Cost.** Twice the connections between nodes, and a second packet in a pass that has both heartbeats and data. A worker that dies just after a
large `Begin` holds its step 2 s longer for each MiB. A stuck shard is replaced after up to 10 s on a host that stalls.
[The manual](../../docs/recovery.md#slow-machines) has the limits that remain.
