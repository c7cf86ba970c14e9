# Admission

## The problem

A backlog waited in the leaders' logs, first come, first served. With 20,000 callers in one namespace, another waited 9 s.
Shedding was the only tool, and the tasks that it sent away came back at a rate that had to be found by probing: 400,000 tasks at
once took twice as long as when paced, on idle nodes.

Now the backlog waits in front of the leaders, in fair queues, and the question is how much to let through.

Every run on a cluster below was a single one, on a shared machine of 32 cores with a load of 40 to 200. Bystanders' waits on an idle
cluster had a p99 of 6 to 50 ms there. So trust only the large differences. None of the goals for latency was shown to be met.

## How much to let through

**A window steered by delay** (fe27ea9) grew or shrank until requests took a quarter longer than with no queue, plus 3 ms. It needs
nothing from the replicas, and in the package's model it kept the leaders full at round trips of up to 60 ms.

**The leaders' own queue.** Writes pass while fewer than 256 wait to be judged. A loose window remains for a slow disk.

`bench/stalls tenant`:

| | Load | Effects a second | Bystanders' p99, ms |
| --- | --: | --: | --: |
| Steered by delay, at least 128 | 167 | 6,200 | 328 |
| The same, at least 512 | 176 | 13,200 | 548 |
| The same, with no bound | 164 | 21,300 | 2,717 |
| Before any of this | 130 | 26,900 | 8,421 |
| The leaders' queue | 91 | 16,400 | 484 |
| Before any of this, just afterwards | 93 | 17,800 | 8,856 |
| The leaders' queue, with shards | 50 | 52,500 | 180 |

I had expected delay to be the natural signal. But on a noisy host most of a write's time is waiting for a core or the disk, which a
larger batch shares for nothing. The window took that for a queue, and lost three quarters of the throughput. The second design cannot
leave a leader idle, and has no estimate to get wrong. A calm write costs it 18 ns and no allocation.

## Whose turn it is

I first sketched one weighted fair queue over all tasks. But with 1,000 large requests on separate tasks, each is a flow with a share,
and a small one still waits for many MiB. Strict priority for work that has begun fails another way: a wide task's claims would starve
every bystander's `Begin`. Neither was built. Kinds of work are therefore lanes with fixed weights, and only wide tasks take turns by
name. In the model, four writes in a row take a bystander 30 ms behind 50,000 callers, and 40 ms behind 1,000 payloads of 1 MiB.

## Tasks that were shed

They are held for up to a second, so some are always at hand, and no rate need be found. While fresh tasks arrive they start only if
few writes are in flight. In the model, after a surge of three times the capacity:

| They start below | Capacity used while they drain | Four fresh writes, ms |
| --- | --: | --: |
| 24 in flight | 58% | 4.1 |
| 64 | 100% | 6.5 |
| 96 | 100% | 9.7 |

That idle leaders mean spare room was a wrong guess. In two of four surges on a cluster, live attempts rose from 5,000 to 29,000 and 38,000, and
the generator ran out of sockets; the old node survived a worse host. The Go SDK was then renewing each late `Begin` on a connection of its own,
before it went on. A client that is slow to follow a `Begin` up makes the leader look idle, which then opens more. So such an opening must now be earned
by two other writes, beyond 2,000 a second. The two surges since did not collapse, which proves little.

## What is not solved

- In the best surge, nodes of one core finished about 29,000 effects a second of a capacity of 32,600. Fresh work's p99 was 920 ms just after it,
  and 120 to 185 ms from 5 s on, against 36 before.
- A client that starts 400,000 goroutines at once starves its own renewals on a busy machine. Both the old node and the new fenced tens of
  thousands of its attempts in some runs, and none in others.
- With 1,000 callers of 1 MiB, bystanders' p99 was 99 to 896 ms. The node reads and decodes each message before it refuses it. Pacing the reading
  of streams to 16, 32 or 64 MiB/s, in a throwaway build, gave 142 to 543 ms, and would hold a client's renewals behind its payloads.
- A partition that cannot commit fills its shard's window, and delays the others there until its requests are 500 ms old.
