# Losing a rack, and getting it back

## The problem

The number that matters most is new work's p99 wait in the 30 s after a rack is lost at the peak. On three nodes a
third of the partitions lose their leader. An outage of 0.45 s then touches about 0.5% of those 30 s's effects, and
one of 1.3 s, which is etcd's, 1.4%. So the p99 is a cliff: under about 0.9 s it hardly moves.

## Failover

Followers forget a silent leader at 340 ms and campaign from 400 ms, 50 ms apart in the order of the placement. A
killed process is found sooner, because the transport redials at once and a refused connection counts as proof.
We did not try shorter timers: a busy machine already gave gaps of over 100 ms between two passes of the loop, and the
p99 had nothing left to gain. Measured: every partition served within 405 to 567 ms of a freeze, and 33 to 87 ms of a kill.

The loss itself needed no tuning. The first run, on a machine with a load of 65, had a p99 of 241 ms.

## The return was the hard part

In that first run the frozen node woke, and the whole cluster stopped for two seconds: 122 and 3 commits in
consecutive seconds, a p99 of 4.3 s, and 2.4 GiB on a node. The logs had envelopes of up to 721 MB being dropped.

Every round of reads had sent the frozen node a heartbeat. On waking it answered them all, and the library answers each
such reply from a probed follower with a full append. We had assumed that its limit on bytes in flight covered that.
It applies only to a follower that is already replicating.

| Change | Why | After |
| --- | --- | --- |
| Send nothing but pings to a silent peer | No pile of heartbeats to answer | Together with the next: the worst second of the return had a p99 of 84 ms |
| Pay for old entries from a budget: 24 MiB/s plus twice the write rate, and eight times that if commits wait for the follower | Reading them back took the leaders' loops | |
| No leaderships until 2 s after the whole node has caught up | A node that had just caught up looked idle, was handed partitions, and took 580 ms to win one | See [earlier-figures.md](earlier-figures.md) |

The budget works by returning no entries from `Storage.Entries`, which the library takes as "nothing to send". The
independent check on five machines met the same flood, at 94 and 118 MB, on a build from before the fix.

## Overload

Without admission control, 54,000 effects/s offered gave 18,000 done, where 30,000 offered gave 28,000. Once waits
were long, tasks fell out of memory between their steps, and each reload cost over 100 µs on every replica. So the
node must keep its queue short, and must shed tasks that have not begun before those that have.

| Rule | Done of 42,000/s offered |
| --- | --- |
| Limit the queue to the *average* rate times 12 ms, and lengthen the retry time with the age of the overload | 25,000, on half-idle cores: each hiccup lowered the rate, and so the limit |
| The recent *peak* rate times 30 ms; the retry time grows with the number of tasks refused | 30,000 on the same busy machine, and 37,000 to 42,000 on a quiet one |

Then a surge of 120,000/s for 15 s. Refused tasks come back, so the backlog competes with fresh work long after the surge.

| A refused task is let in when the queue is under | Median wait while the backlog drains (8 ms when calm) |
| --- | --- |
| A quarter of the limit | 74 to 180 ms |
| A sixteenth, or the whole limit if few are waiting | 21 to 78 ms |

We kept the second for a while. The losing rules were settings of one design, and the first two were never committed.

Any rule on the queue's length keeps the node at its limit, because a task that is let in brings some fifteen writes along
later. So 29a6785 sets a *rate* instead, from the mean time that writes spend at the node. With nodes of one core, which the
generator can overload three times over without running late:

| A refused task is let in | Median wait while the backlog drains (6 ms when calm) | Drains at |
| --- | --- | --- |
| When the queue is under a sixteenth of the limit | 17 to 82 ms | 30,000 to 48,000/s |
| At a rate that keeps writes within about 3 ms | 11 to 33 ms | 23,000 to 33,000/s |

That rule starved the line on a node whose fresh work alone keeps writes above 3 ms: at five times the peak, tasks that one stall
had shed waited 57 s. While the line crawls, the allowed delay now creeps up, to 15 ms more (503b03a). The longest wait at that
load was then about 40 s, so little is proven by that: the nodes were overloaded.

No rule can make the backlog's own wait normal: a million effects take half a minute. Our report hid the difference at
first, because it counted each wait in the second in which it *ended*.

Shedding also began too soon. At five times the peak, one collection of garbage queued a fifth of a second's writes, and the
attempts that were sent away then waited 10 s: a p99 of 2,228 ms. Waiting a second before shedding made that 210 ms. A queue
that hardly moves is still shed after 150 ms (7d7db73).

## Overload by work that is under way

`overload.json` has short trips, so shedding new ones relieves a node at once. With Wayfarer's long trips at nine times the peak, the
nodes collapsed instead: 15,100 and 2,500 effects/s done, at times none. The profile had three causes.

- A leader whose oldest write was 2 s old took its group for hung, and sent every caller away. They came back with the same work, and routing
  the stranded calls again at each tick took 30% of the CPU. The test is now that *nothing* has landed for 2 s (942cc9c).
- Tasks that waited between two steps counted as idle, were dropped, and were read back by every replica. Idle tasks may now keep
  the memory that busy ones had in the last minute (06b15b8).
- The line then drained at 1,000 to 5,000 tasks a second on nodes that were half idle, since compactions kept writes above 3 ms (da8a27d).

With the first two mended, one run did 42,900 a second. `overload.json` could collapse too, as three alternating pairs showed:

| | 684cb97 | b2df170 |
| --- | --- | --- |
| Done during the surge, a second | 13,700; 37,800; 38,900 | 32,700; 34,200; 37,900 |
| Healthy attempts fenced | 430,246; 0; 0 | none |
| Fresh work's p99 in the median second afterwards, ms | 129,499; 67; 71 | 106; 109; 130 |
| The longest wait, s | 166; 57; 58 | 47; 47; 48 |

So the faster line has a price: fresh work waits some 40 ms more at p99, for a backlog that is gone 10 s sooner. I kept it, since the
backlog is new work too, and waits far longer. Neither meets the goal of normal waits within 5 s.

## A sudden shortage of CPU

A benchmark of five times the peak happened on a host that withheld up to 1,500 s of CPU in a run of 220. No build came near the rate, and all
but one run fenced healthy attempts by the ten thousand, though overload is meant to make no orphans. The generator was starved too, so I staged
the nodes' part alone: at 200,000 live attempts, two busy loops on each of their cores for 25 to 30 s. Each row is one run.

| | Done meanwhile, a second | Healthy attempts fenced |
| --- | --: | --: |
| ca1042b | 10,800 | 312 |
| Leaders leave a slow node (c71b71a) | 5,400 | 1,724 |
| But not for one that was just overloaded (c7068b7) | 8,900 | 302 |
| That, and attempts that are finishing are renewed apart | 6,500 | 63 |
| That, and renewals go round a crowded stream | 9,400 | 0 |
| Both (ae902f3) | 9,000 | 0 |

Renewals took up to 5 s, for two reasons. A node never sheds a renewal, but it cannot favour one that it has not read, and it was
seconds behind in its streams. And one attempt that had just finished made its whole batch wait for a majority's word, so the client sent all of it
again every 500 ms. I had expected to need a lease clock that stops under overload. That would have delayed real orphans, and
the loop cannot see a queue that is still in a socket.

Only the Go SDK goes round. A Python or TypeScript process sends too little to crowd its own connection.

## One copy, one answer

The independent check found requests that were refused and yet took effect, because nodes resent writes across a
failover and passed on one copy's answer. The protocol tolerates repeats, so we had thought resending free. It is not free to a
client that sent one copy. Failing every write that is in flight at a failover would be simplest, but would show
each hand-over to clients without an SDK. So a node still resends, and passes the answer on only if that copy took effect.
