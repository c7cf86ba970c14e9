# The node: one loop, many Raft groups

## The problem

A node holds a dozen or more Raft groups, must fail over in well under a second, and has about 10 µs of
CPU for each operation if three nodes of two cores are to carry 60,000 effects/s. Most bugs that other Raft
systems shipped were not in Raft but around it, in storage, leases and routing, so whatever we built had to
run in a deterministic simulator, routing included.

## What we chose

**One goroutine for the whole core.** Replicas, leases, waiters, chores and forwarding are plain state with
no locks. The log and the state each have a lane beside it, and sockets have their own goroutines. A
goroutine per group would use more cores on a large machine, but the simulator could then only test a
rewrite of the node. A large machine runs several nodes instead.

**Commands are replicated, not their results.** We considered letting the leader decide and followers only
store the bytes, which makes followers nearly free. A new leader would then have to load its 13,000 live
tasks from disk before serving, at an estimated 30 µs each: 400 ms added to the one number that matters
most. We did not build it.

**A waiting request goes through the log twice.** It is refused once, parked, and proposed again when a dry
run says that it would pass, or when its time is up. Answering from the leader's memory would save an entry,
but refusals must be linearizable too, and this way there is only one path to an answer.

**Followers are never ticked.** The library's election timer draws from `crypto/rand`. We tick leaders only,
and call `ForgetLeader` and `Campaign` from our own timer, in the order of the placement.

**The node's clock skips pauses.** A gap of over 100 ms between two passes of the loop counts as 100 ms. One
rule then keeps a woken node from suspecting its peers, expiring leases, or counting the pause towards a
provider's late-call bound.

## Additions to the rules for old disks

The rules came with an exhaustive model. Mapping them onto the library's asynchronous writes showed three gaps.

- The library sends `MsgVote` before the candidate's term is on disk. A candidate that crashes then can
  truthfully report the old term to a rolled-back voter, which votes a second time in the new one. We hold
  vote requests until the sync.
- "The leader's match is past your log" is not enough. An old disk can have a *longer* log, with a stale
  tail, and a heartbeat would commit that tail. So a replica tracks what it has acknowledged in the leader's
  term since it started, and heartbeats carry the match.
- A wiped peer's report must not lower a floor. Its log is shorter, but not because a leader cut it.

An operator's `vouch` can create two histories. It skips 65,536 terms so that they share none, and a replica
that finds its applied entries contradicted erases itself.

## Wrong guesses

- `RawNode.Step` silently refuses the library's local messages. The first cluster never elected anyone,
  because we stepped `MsgHup` and ignored the error.
- The first draft kept the floor from an earlier start if the new report was higher ("keep the lowest").
  That is right within one start and wrong across two. Rereading caught it before it ran.
- The first draft let a leader that could not commit keep its leases running while it turned renewals away,
  which would have fenced every healthy attempt. Such a leader now stops serving altogether, and starts
  again with full leases.

## A pace for copying that a campaign tripped over

To pace a follower's catch-up, the log answers Raft with no entries when old ones are asked for and the node has no credit. I took "old" to mean
applied by the replica. But Raft hears of a batch only at its end, and before a campaign it scans from *its* count. A former leader in the middle of a batch
then panicked, once in twelve runs of the outside check. The simulator charges no time for applying, and 8,000 seeds with scarce credit did not reach it.
The boundary is now Raft's own count (27b1834), and a unit test stages the state.

## No pace when the majority needs the follower

With one good node beside an empty one and a stale one, 9 of 12 partitions served only after 11 to 13 s. A leader that could not commit paid an eighth of the price for each byte, but from a
credit that its whole shard shared. By the code, the partitions that already served could spend all of it on the third node. The discount is gone: a leader is not paced at all
while its followers that have caught up make no majority with it. The old test, "a commit has waited 100 ms", could not be kept for that, since it is also true in an overload, when the pace matters most.

Lifting the pace for every such leader at once was too much: twelve of them can have 48 MiB on the way to one node, and the transport drops what exceeds 32. Partitions that had begun to serve stopped
answering `status` again. So six leaders of a node are unpaced at a time. Seconds until all 12 partitions served, with 360 MB to catch up, one shard a node and the folders in memory, on a machine that was busy with other work:

| | d979f05 | All unpaced | Two at a time | Six at a time |
| --- | --- | --- | --- | --- |
| A good, a stale and an empty node | 3.8 to 8.5 (7 runs) | 2.6, 6.0 | 4.9, 5.0 | 3.0, 4.3, 4.5 |
| Only the good and the stale one | 2.5 to 4.9 (7 runs) | 3.9, 4.3 | 5.4, 7.2 | 1.2, 1.9, 4.2 |

The runs are noisy, and none of d979f05's took the 11 to 13 s that were first seen. So the gain is shown cleanly only in the simulator, with a very low pace.
