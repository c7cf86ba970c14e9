# Winning back 0.9's CPU

**Most of the loss against 0.8.0 is won back, but a few percent may remain. The goals of 15,000 effects a second and of 1.25 times Valkey's peak are missed.** Two changes were kept, and nothing else that was tried gains a tenth.

## The problem

Side by side with 0.8.0, effects of 4 KB and long steps cost 9 to 11% more CPU, and rising load 3 to 8%. The batched peak was lower in four pairs of seven, by 4% on average.
No single addition showed in the profiles: every part had about its old share. A shard now spends spare time on more and smaller rounds, which probably explains the first three. So I looked for savings anywhere.

The fleet's collapse at 15,000 was [the generator's](bugs/CP1-the-generator-stands-still-at-high-rates.md).

## Method

The quiet machine is an EPYC virtual machine of 32 cores, with one disk. One build's runs differ by a fifth there. So variants took turns in random order, every half second within one run, and a figure is the median of 10 to 17 turns.
Differences under 3% mean nothing. The shared machine's host withheld up to a quarter of its time, and it served only for profiles and first looks. The trials are in 33fc81f4, which the next commit reverts.

## Go's monitor

The runtime's monitor looks at the processors every 10 ms. But once it has found them all idle, it makes its next 50 looks about 70 µs apart, and those mostly find them idle again.
A shard that naps keeps its processor, so that never begins. It used to nap only while it read its clients itself. It now does whenever it is over 15% busy (e9fbf8b3).

| CPU for an effect, µs; the monitor's share | `throughput.json`, 3,000 a second | 10,000 | The fleet, 6,000 | 10,500 |
| --- | --- | --- | --- | --- |
| Before | 1,020; 14.6% | 360; 10.3% | 745; 1.8% | 490; 0.9% |
| **The shard always naps** | 891; 0.9% | 327; 0.7% | 740; 0.8% | 478; 0.9% |
| A goroutine holds one more processor, in place of that | 875; 0.3% | 309; 0.2% | 730; 0.3% | 488; 0.4% |
| Naps, and the monitor's timers may be 0.5 ms late | 883 | 314 | 733 | 490 |
| Naps, and the monitor preempts no thread (`SCHED_BATCH`) | 936 | 330 | 754 | 493 |

A Commit's mean wait was the same or up to 7% shorter with naps. The third row would add a mechanism, and the fourth needs a privilege or a second `exec`.
I had expected this to help the peak, where one profile gave the monitor 8%. That was a starved host. It usually takes 1.5% there.

## The batched peak

The shard is the limit, and is busy 85% of the time. These are thousands of effects a second, in two runs.

| Variant | Run 1 | Run 2 | |
| --- | --: | --: | --- |
| Before | 58.1 | 58.5 | |
| **A step's usual answers are built in reused memory** | 60.6 | 61.5 | Kept (9cfc8c49). It takes 2 to 3% off the CPU. |
| That, and a Begin goes in its order of arrival until it has waited 100 ms | 63.6 | 60.8 | It fails two of the scheduler's tests of overload, even if it stops once a task is shed. |
| Reused memory, and the shard's thread is pinned | 55.9 | 59.5 | |
| And all other threads are pinned to the other core | 60.6 | 63.7 | On the shared machine this had seemed to gain up to 17%. |
| All of them | 61.0 | 64.0 | |

I had blamed the idle 15% on a convoy: new tasks go last, so all of the driver's messages end together. If so, the order of arrival would have gained more. Followers' work probably fills those gaps already.
`--shards 2` on two cores gained 6 to 13% in three pairs, for 4 to 7% more CPU. It gives up the log's quick writes, so it stays a choice.

The compiler's profile dated from before `ledger` was split, and was remade. I did not time that alone.

## The SDKs

Neither was changed, so **both goals stay missed.** On the shared machine, against one node with no disk, asyncio made 2,200 steps a second and TypeScript 3,400 to 4,000.

[The last entry](cost-of-a-message.md#the-sdks) looked for what keeps TypeScript's first steps alive. I found no leak. Cold code fills the young generation in about 140 steps, and 64 callers probably keep nearly that many.
V8 then makes about 13 literals' objects in the old generation for good. A step allocates 75 KB. Without that choice 3% of it is promoted, and with it 8 to 16%, by chance. Steps that wait for a real provider grow old anyway.
Cutting an ended attempt's links from its watchers changed nothing in two pairs, and was not committed. The collector takes 35 to 50 µs of the caller's 250, and no function of ours over 3%.

## The result

The new build is ba5bec82, less a few commits that came between the runs and its landing. All settings are the defaults.

| The batched peak, in turn | Thousands a second | Median | CPU for an effect, µs |
| --- | --- | --: | --- |
| 0.8.0 | 65.2, 70.0, 68.8 | 68.8 | 67, 64, 66 |
| New | 66.0, 69.2, 66.6 | 66.6 | 66, 64, 67 |
| Valkey | 93.8, 81.2, 84.0 | 84.0 | 49, 57, 56 |

That is **0.79 of Valkey's** and 0.97 of 0.8.0's, within its range. Six pairs side by side, before the new profile, gave 0.99. The driver reads a sample of the tasks back, and makes no audit.

`bench/loads.sh` ran three times, side by side, with clean audits.

| Load | | Median, ms | p99 | CPU for an effect, µs |
| --- | --- | --- | --- | --- |
| Effects of 4 KB | 0.8.0 | 10.9, 12.7, 11.9 | 21.2, 27.4, 25.6 | 894, 877, 878 |
| | New | 9.9, 10.7, 10.5 | 21.2, 27.4, 24.4 | **903, 896, 890** |
| Long steps | 0.8.0 | 8.5, 9.9, 9.2 | 12.0, 14.3, 13.3 | 463, 480, 469 |
| | New | 7.4, 8.0, 8.2 | 10.9, 11.6, 12.2 | **465, 501, 492** |
| Rising load | 0.8.0 | 21.7, 22.6, 23.3 | 47.9, 47.4, 50.8 | 235, 236, 236 |
| | New | 20.8, 21.3, 21.3 | 41.0, 44.1, 47.0 | 234, 231, 233 |

No wait is longer than on 0.8.0. The first two loads still take 1 to 2% and 0 to 5% more CPU. The other loads were not run again.

The fleet's figures are **single runs**, with no loss. Every audit was clean, and nobody healthy was fenced. Those of two cores ran two at a time, on one disk. The first three are from before the new profile.

| Cores a node | Build | Offered | Carried | Median, p99, ms | CPU, µs | Time that the host withheld |
| --: | --- | --: | --: | --- | --: | --: |
| 2 | New | 10,000 | 9,600 | 16, 58 | 499 | 0% |
| 2 | New | 12,000 | 11,500 | 22, 193 | 439 | 0% |
| 4 | New | 17,000 | 16,200 | 19, 51 | 543 | 2% |
| 2 | New | 10,000 | 9,500 | 35, 104 | 490 | 9% |
| 2 | 0.8.0's nodes, with the new generator | 10,000 | 9,600 | 50, 153 | 499 | 9% |

Less is carried than offered because the longest trips have not reached their steady state. **No run was within 50 ms,** so the 8,600 of [the last entry](cost-of-a-message.md#the-other-figures) stands.
Four cores carried 1.69 times as much as two, at a slightly shorter p99. That suggests the goal of 1.7, and does not show it.

## What stands in the way

| The fleet, on one core that is full | % of the CPU | What could be done |
| --- | --: | --- |
| Sending to clients, with keep-alives | 20 | Only fewer messages. Three quarters is the kernel's. |
| Reading clients and peers, with TLS, decoding and checks | 20 | The same |
| Judging, of which the rules are four fifths | 12 | It runs on cold caches. |
| Raft, and sending to peers | 16 | The library, and a packet for each round |
| The log and the state | 8 | |
| Committing, following, routing and renewals | 9 | |
| Go's scheduler, ticks and the rest | 15 | |

- **Capacity.** Nodes of two cores are full at 12,000 to 14,000 effects a second, at about 400 µs each. So 15,000 within 50 ms needs about a third less CPU, and no part above offers a tenth.
- **Collections.** At 10,000 and 12,000 a second, the worst second in five had a p99 of 35 to 49 ms half the time, and otherwise 59 to 332. I take those for collections, and did not trace them.
  An effect leaves 20 KB of garbage. Followers' frames are 13% of it, and the log keeps those.
  The Raft library makes a fifth. Followers' pages of tasks were 12% in a node's first minute, and I did not check whether that lasts.
- **The peak.** 1.25 times Valkey's needs both cores full and a tenth less work. The shard has 55 to 59% of a node's work, a third of that is the rules, and no function takes 3% of it.
