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

## One stall switched it off

Three runs of the fleet had every partition serving after 764, 125 and 91 ms. So we logged each second's worst delays in a shortened `fleet-secure.json`. Most seconds had none
over 6 ms. But one link had stalled for 69 ms at the start, and 21 s later that still meant a wait of 208 ms, which was past the limit of 150. The failover took 447 ms.
These are single runs on 3 nodes of 2 cores, beside a busy machine and on its disk, with a freeze after about 20 s.

| Rule | Suspected after, ms | Every partition served, ms | What it showed |
| --- | --- | --: | --- |
| Three times the worst of 15 to 30 s | 130, and never | 447 | |
| Delays fade; one in 3 of 30 seconds is a habit | 90, 100 | not recorded | The node's own loop is 20 to 40 ms late at each collection, while its links are not. And one survivor won all four partitions. |
| Only links have habits; the next in turn asks for its place | 60, 60 | 115 | A wait of 30 ms often just misses the third tick. |
| At least 25 ms | 51, and never | 2,501 | See below. |
| With that mended | 50, 50 | 103 | |
| The same, in four runs on a later build | 80, 150; 110, 120; 100, 100; 50 ms apart | 212, 197, 165, 173 | In the last, both followers' histories were logged. A collection had made one 46 ms late, 2 to 3 s before the freeze. |

The run of 2.5 s had two faults, both older than the new rule.

- A follower had suspected the leader 8 s earlier, alone and to no effect. That began a probation, in which a peer is not suspected again. Now only a leader that was
  really replaced is on probation. Any other false alarm is one more delay in the link's history. And a follower seconds a suspicion after 120 ms, whatever its history.
- The two followers then split the vote three times running. Each granted the other's pre-vote, since the requests crossed. Of two equal logs, the earlier in the placement now
  ignores the other for 200 ms. Doing so only once failed in the simulator: a request that was held back and its repeat can arrive together. A follower that suspected second also granted
  the held request and campaigned itself in the same pass.

I first let a new link begin with a delay of 100 ms that faded like any other. Among 25 takes of the scenario of a fresh cluster, one then had an election, so the first 10 s have a fixed least wait.

For false elections, the old rule and the second row's ran side by side for 120 s at 600 effects/s, unpinned, on 20 cores of a machine whose load reached 230. Neither changed a leader
by suspicion. The new one had two suspicions, both by one node at one moment.

## Elections on slow disks

With a random 0 to 200 ms added to each sync, a real group went through five terms for one kill. The Raft library sends a granted pre-vote only after the pending writes. So the
next in turn, 50 ms later, was asking too, and both were granted. In the simulator, with writes piling up, 40 takes for each cell gave these means for the time to a new leader and the terms used:

| A write takes | 100 ms | 250 ms | 500 ms |
| --- | --- | --- | --- |
| Before | 1.9 s, 2.6 | 6.4 s, 3.7 | none in 20 s at the fifth take |
| An election gets five writes' time more | 2.5 s, 2.5 | 5.3 s, 2.2 | none in 20 s at the seventh |
| And pre-votes do not wait for the disk | 0.5 s, 1 | 1.5 s, 1.1 | 2.6 s, 1 |
| And one who has granted a pre-vote waits for the request for its vote | 0.5 s, 1 | 1.3 s, 1 | 2.6 s, 1 |

The longer deadline was my first guess, and did little alone.

## Hand-backs

In these runs a hand-back paused its partition for 6 to 30 ms, which is four syncs, and I could not find it in the seconds' p99. The bad second is the one in which the node wakes, with a p99 of
31 to 139 ms. In one run, both survivors were then collecting garbage, and reading old entries on their loops. Ordering the successor to campaign before it has acknowledged
the last entry would save one sync. I gave that up on paper: the old leader would be deposed before it had answered that entry's calls.

## Repeated cuts

Three nodes at 600 effects/s were cut off from each other in turn, ten times in a minute, for 0.6 to 4 s each. Clients still reached all of them.
Each row is one run on a busy machine, and includes the rows above it. In the eighth cut the node led nothing.

| | Every partition served again after, ms |
| --- | --- |
| Before | 90, 510, 519, 514, 479, 516, 511, 3, 521, 519 |
| The first four changes below, beside three other clusters on the same cores | 345, 143, 168, 245, 229, 180, 173, 11, 181, 208 |
| And an outage keeps the link's history | 69, 162, 166, 171, 171, 82, 80, 2, 64, 74 |

I expected the probation to be the cause. The logs showed new leaders after about 170 ms in most cuts, so it was the smaller part.

| Cause | Change |
| --- | --- |
| The node that was cut off kept its clients' calls, and sent them keep-alives, until it stepped down after 500 ms. | Once it suspects a majority, and one of those is 120 ms late, it resigns and answers `unavailable`. |
| A peer on probation was never suspected, though it wins elections when another node fails. | It is suspected like any other. It is still handed nothing. |
| A cut of one second counted as a delay of the link, so both ends then waited 750 ms or more. | A wait of over 400 ms is an outage, and is not learned. |
| A peer that led nothing, or was resting, was not suspected. So a leader could not tell that it was alone. | Load at either end makes a link urgent. |
| A link was treated as new for 10 s after an outage, with a patience of 120 ms. | Only a restart does that. |

A member that has been silent for 300 ms does not count towards that majority. With one node of three down, a stall of the second would otherwise
unseat all the leaders of the third, at the worst time.

## A client with one connection

In three runs of the fleet, every partition served again only after 304 to 327 ms. In one of them the workers' own requests were logged, and those had waited about 80. I had blamed a collection for raising the followers' patience.
It was the prober. In a crowded cluster a client that asks little keeps one connection, and one time in three that leads to the lost node. Nobody could tell it, so it waited out its 300 ms.

It dials a standby after 150 ms, and a node now tells that new stream too.

## What is left

- No run had every partition serving within 100 ms. The later of the two followers decides, and a collection raises its patience for some seconds. It could second a suspicion by the link's
  history alone, and the second in turn could ask after 20 ms. Neither was tried. Leaders serve about 20 ms after that, and the SDK needs 30 ms or more to leave its home.
- A leader whose stutters have become a habit before any replaced it is waited for.
- Only a member's neighbours report it. In a large cluster, a client with no stream to one of them waits 300 ms, as do unary calls.
- `bench/stalls` begins its cases before a link has a history, so it does not test suspicion.
- Each report is one message to every stream of a node. That was not measured with thousands of streams.
