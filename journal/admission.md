# Admission

## The problem

A backlog waited in the leaders' logs, first come, first served. With 20,000 callers in one namespace, another waited 9 s.
Shedding was the only tool, and the tasks that it sent away came back at a rate that had to be found by probing: 400,000 tasks at
once took twice as long as when paced, on idle nodes.

Now the backlog waits in front of the leaders, in fair queues, and the question is how much to let through.

Every run on a cluster in the next three sections was a single one, on a shared machine of 32 cores with a load of 40 to 200. Bystanders' waits on an idle
cluster had a p99 of 6 to 50 ms there. So trust only the large differences.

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

## Measured again, on quiet machines

All are single runs. "Quiet" is a machine of 32 cores with pinned nodes, often with two runs side by side. "VM" has 8 cores.

**A light namespace.** Going first was not enough: its write still shared the leaders and the disk with a thousand others. So the window
is steered by delay after all, but only while a namespace without a backlog meets one. `stalls tenant`, quiet:

| Writes in flight | Effects a second | Bystanders' p99, ms |
| --- | --: | --: |
| As before | 45,700 | 226 |
| At least 192, or 4 ms of slack | 33,600 | 61 |
| At least 96, or 2 ms | 24,000 | 48 |

The last meets the goal, but a cluster with several tenants would lose half its capacity just when it has a backlog. I chose 192. The light
namespace's writes have since been let in without room too; on a VM that gave 72 ms, with no run without it to compare. At a load of 265 the noisy namespace got only 5,700 a second.

**Large writes.** `stalls payloads`, quiet:

| | MiB/s | Bystanders' p99, ms |
| --- | --: | --: |
| As before | 90 | 801 |
| Clients send 2 MiB at a time | 245 | 71 |
| And a shard takes 32 MiB/s | 95 | 45 |
| And a shard takes 12 MiB/s | 36 | 23 |

I chose 28. On VMs most runs had one stall of about a second, even at 12 MiB/s or with the data in memory. I suspect the first use of fresh memory, but did not show it.

**The backlog after a surge.** I expected fresh work to be fast again if tasks that were shed left some capacity idle. A throwaway build
capped the rate while they drain, on a VM with nodes of one core:

| Cap, of the highest rate seen | Effects a second | Fresh work's p99, ms |
| --- | --: | --: |
| None | 21,000 to 25,000 | 79 to 138 |
| 75% | 14,000 to 17,000 | 123 to 171 |
| 50% | 12,000 to 16,000 | 117 to 163 |
| 25% | 7,500 | 35 to 170 |

It was 14 to 39 ms before the surge. So the wait is not a queue that admission controls, and the cap was dropped. The collector on a single core is my next guess.

**A partition that cannot commit** filled the shared window. Each partition may now have an equal part of it on top. That is shown only in the model.

**Leases.** A flood starves a client's own renewals, which no SDK can prevent. An overloaded leader now lets a lease overrun unless someone waits on
its task. Two floods and one `tenant` at ten times its size then fenced nobody, but the old code fenced only in some runs, on a busy machine.

**A fleet on slow nodes** fed its own collapse in three ways: keep-alives, redials after 300 ms of silence, and renewals. I had not expected the
last: in a profile they outnumbered all other requests, one message for each. A longer silence limit would have slowed failover, so a silent
connection is set aside, and a node's longer quiet ends with the next operation. On a VM, with nodes of one core and a rack lost for 15 s:

| | CPU for an effect, µs | Effects a second, after the orphans' leases ended | Steps unfinished 20 s after the load |
| --- | --: | --: | --: |
| Before | 1,160 | 0 to 1,200 | 3,016 |
| After | 766 | 200 to 2,900 | 16 |

## What is not solved

- Fresh work's p99 stays near 130 ms until a surge's backlog has gone.
- A fleet's throughput still falls when nodes are far too slow for it. Refusing tasks that come back is then much of their work.
- A node reads and decodes a large message before it refuses it. Pacing the reading of streams, in a throwaway build on a busy machine, gave 142 to 543 ms,
  and would hold a client's renewals behind its payloads.
