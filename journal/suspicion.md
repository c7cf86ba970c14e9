# How soon to suspect a leader

## The problem

A leader that froze or lost power stopped its tasks for about 450 ms, and that set p99.9 after a silent rack. Two timers made the
figure: followers campaigned after 400 ms, and the SDKs left a node after 300 ms. Shortening either alone gains little.

We had hoped to make a change of leader so cheap that a wrong guess would not matter. It is not. The new leader gives every lease a
full term and holds chores back for 2 s, and a deposed one that had proposals out folds its log again. None of that changed, so wrong
guesses must be rare, and one must not lead to the next.

## What was built

- A ping goes out after eight of the link's usual gaps, from 20 to 100 ms. So a link pays in proportion to what it carries.
- It is waited for three times the worst recent delay. The node's own lateness counts too: that gives a hundred samples a second,
  and shows a busy machine before any link does.
- A suspicion only starts a pre-vote, so a majority must share it.
- After a false alarm the peer is given no leaderships until its stutters have stopped.
- Nodes tell their streams of a member that has been *replaced*. The client then waits an eighth of its usual time for that member.

## How soon

In the simulator, with 200 writes a second, a write sent through a follower at the moment of the fault was answered after 84 to 115 ms
(200 runs: frozen, without power, cut off and unheard, in groups of three and five). With the fixed timers it took 418 to 437 ms (40 runs).
An idle node among 60 sent and received 172 envelopes a second, against 174.

The other setting was a fixed wait of 30 ms, which is `delayMargin = 0`. The three builds ran side by side on a machine of 32 cores at a load of
about 230, with 400 effects/s and no fault, for 200 s and then 420 s.

| | Fixed timers | 30 ms | Three times the worst delay |
| --- | --- | --- | --- |
| False suspicions | | 10 | 0 |
| Changes of leader after the start's own | 0 | 0 | 0 |
| p99 in the two runs, ms | 97, 283 | 95, 287 | 95, 294 |

So the pre-vote alone absorbed the fixed wait's mistakes. But once both followers suspected the same node 21 ms apart, which is close
to an election, and the history costs little where the machine is calm.

On real nodes of 2 cores at 6,000 effects/s, with short trips and no orphans, one node froze for good, or for 300 ms in every 3 s. The builds
took turns, three times. The host withheld CPU in the third round, and more of it from the new build. Waits are those of the 10 s from the fault.
Every audit was clean, and no healthy attempt was fenced.

| In ms | Before | After |
| --- | --- | --- |
| Calm p99, in the six runs | 27, 27, 15, 15, 60, 56 | 16, 15, 17, 16, 173, 194 |
| Frozen: every partition serves within | 430, 434, 436 | 89, 84, 116 |
| Frozen: p99.9 | 426, 430, 465 | 87, 79, 160 |
| Stuttering: p99.9 | 354, 340, 358 | 97, 98, 133 |

An earlier try ran four clusters on the one machine, which left calm p99s of 116 to 1,696 ms. The wait grew with the noise, as it should:
partitions served within 111 to 210 ms of a freeze, and in the noisiest run a stutter was waited out. No run suspected a healthy node.

## Telling the clients

Only the last was built.

| Design | Why not |
| --- | --- |
| A shorter limit of silence in the SDKs | A parked call hears only a heartbeat every 100 ms. Quicker ones would cost each of thousands of streams. |
| The SDK asks another node after 40 ms of silence, or sends a second copy | The same: every parked call would ask. |
| A node reports whom it suspects | One that is cut off suspects all the healthy nodes, and would send their clients away. |
| **A node reports a suspect once another leads in its place** | |

## Wrong guesses

**That the election itself needed nothing.** The two followers suspect a few milliseconds apart, and Raft ignores a pre-vote that
comes before the second has. A replica now keeps that request. In groups of five, when the first in turn lacked an entry, the other three
campaigned at once and split the vote; they now step in 20 ms apart. Each wait for a tick cost 10 ms, so two of those went as well.

**That a false alarm should lengthen the wait.** That was given up on paper: a leader that stutters would be suspected once, return after 2 s, and
be waited for from then on. Instead its stutters stay out of the history, and prolong its probation.

## What is left

- A leader that already stutters in its first 15 s is never trusted, and so never replaced.
- Only a member's neighbours report it. In a large cluster, a client with no stream to one of them waits 300 ms, as do unary calls.
- A leader that is cut off from its peers still answers its clients' heartbeats, and steps down only after 500 ms.
- `bench/stalls` begins its cases before a link has a history, so it does not test suspicion.
- Each report is one message to every stream of a node. That was not measured with thousands of streams.
