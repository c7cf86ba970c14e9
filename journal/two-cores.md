# A survivor's two cores

## The problem

After a rack's loss the fleet's p99 was 111 ms, for a goal of 30. [Short passes](short-passes.md) had been tuned against a lean generator, and moved no wait.
This time the load was Wayfarer's own fleet. A throwaway build logged every request at its client, and each node's stages by tenths of a second. Variants took turns by the second within one run.
The commits between 2ff9d371 and 653dab8b were lost, and with them the code of the counters and of every variant that was not kept. What was kept is part of 653dab8b.

Unless a table says otherwise, runs shared a busy machine, and a sleep of about 0.5 ms stood in for the sync. That machine's cores are 30% faster than the quiet one's, so it carried 1.3 times the load.
A *write* is one Begin, Claim or Commit as its client saw it. An effect waits for about four.

## Where a survivor's time goes

This is one profile at 6,800 effects a second, with a node down, on the disk. The node used 1.08 cores for 14,600 messages a second, of which 12,500 were writes.

| Work | % of the node's CPU |
| --- | --: |
| Sending to clients: the kernel, which on loopback also delivers | 17 |
| Their TLS, and the outbox | 6 |
| Reading sockets: system calls and TLS | 10 |
| Decoding, keys and budgets | 9 |
| Judging writes and reads | 16 |
| Committing, answering and following | 6 |
| Raft, and peers' envelopes both ways | 9 |
| The log | 5 |
| Checkpoints | 3 |
| Renewals, beyond their messages | 3 |
| Go's scheduler | 3 |
| The collector, compactions, routing and the rest | 13 |

No kind of work is large enough to remove. A batched effect is ten times cheaper because each write here is a packet of its own each way, on a connection and a task that are in no cache.
A settled survivor forwards nothing, and keep-alives are 3% of its messages. Workers that have yet to dial a leader cause forwards: 28% of writes at 30 s, and 1% by 43 s. After the loss that is 7 to 17%,
until the new workers have dialled, about 12 s after their start. A write's median was no higher in those seconds, so dialling sooner was left out.

## Where the slow writes are

In one run at the plain load, these writes took over 18 ms in the 30 s after the loss. The 1% allows about 1,500.

| Seconds | Writes |
| --- | --: |
| The failover's | 935 |
| Those with a collection, three on each survivor | 8,000 |
| That of the new workers' handshakes | 3,773 |
| All others | 2,800 |

## A busy shard keeps its peers

A shard that did all its sockets was over 95% busy on the quiet machine, and so gave all of them away. Its peers' messages then needed a third thread, and a commit took 7.6 ms around syncs of 0.7.
A shard with a second core now gives only its clients away, and does so at 70%. On the quiet machine a survivor's commit then took 4.7 ms, and a write's median fell from 8.7 to 6.6. In calm it rose from 3.8 to 4.3,
for 14% more CPU. Those are single runs on different hosts, and the second also had the next two changes.

Answers now leave on the second core, so the order within a pass matters, as it had not before. These are medians of four to six seconds on the quiet machine, with its disk:

| A write's median, ms, and a node's cores | Calm | A node down |
| --- | --- | --- |
| Before | 3.6; 1.27 | 5.9; 1.31 |
| Commits and acknowledgements go before the judging | 3.5; 1.26 | 5.2; 1.29 |
| **And rounds are 0.6 or 1.5 ms apart, not 1.8 or 2.8.** Calm was then given 1 ms. | 3.1; 1.31 | 4.7; 1.40 |
| Or a round waits for the last one's commit, and at least 1 ms | 3.2; 1.32 | 5.0; 1.39 |
| That, with clients read every 0.15 ms, not 0.5 | 3.0; 1.38 | 4.8; 1.45 |
| That, with time slices of 0.3 ms in its place | | 5.6; 1.42 |

More rounds make more garbage, which used up what [reusing messages](garbage.md) had saved. A survivor still makes 60 MB a second.
Letting the lane and the clients' reader nap on processors of their own halved the lane's wait to start, and showed no gain in a write's.

## Collections

A collection was forced in every second. Each figure is the median of four seconds, and rows of one group are from one run.

| A write's wait, ms | p50 | p90 | p99 |
| --- | --: | --: | --: |
| Before | 8.7 | 62 | 105 |
| The shard, the clients' reader and the lane each keep a processor, of four; time slices of 0.1 ms | 6.8 | 45 | 85 |
| They are also locked to threads of the highest priority, with five processors | 9.4 | 26 | 49 |
| Two processors | 10.3 | 31 | 48 |
| | | | |
| Two processors | 8.6 | 25 | 47 |
| **And no naps** | 8.3 | 20 | 32 |
| And both loops yield after each pass | 7.3 | 25 | 37 |
| No naps, and the lane gives its processor up during a sync | 11.4 | 41 | 56 |

I had expected priorities to cure it. But Go preempts a goroutine every 10 to 20 ms, and a locked one then needs an ordinary thread to restart it. In a trace each of the three
waited like that for 8 to 15% of the mark. Priorities also need a privilege. With no collection, two processors are worse than three: a median of 6.3 ms against 4.7.
So the node starts each collection itself, and has two only while it marks. As built, that took such a second's p99 from 78 ms to 47.

A first version called `runtime.GC`, which ran a second collection whenever the runtime had just begun one. It now lowers the heap's goal for a moment.

These showed no gain during a mark: rounds 5 ms apart; passes 1.5 ms apart; no checkpoints and no following, though that switch made the loop spin; staying at two processors through the sweep.
The collector takes 0.7 cores, and the work wants 1.4, so a backlog grows whatever the order. Three fifths of the mark is misses of the cache in the runtime's own tables. Huge pages for some of those made it perhaps a tenth shorter, in one run.

## New workers' handshakes

860 workers connect within 0.3 s, at 0.8 ms each. Pacing all handshakes would also delay a worker whose only connection has just died, and a standing line prolongs the orphans' leases.
So Go's `Connect` says in its TLS hello that no work waits for it, and only those are spread out, before they join the line. **That moves a wait out of the measure:** such a worker starts up to 2 s later.
Its work goes to other workers meanwhile. Wayfarer's workers have unlimited room, so a late one costs nothing in the figure, and a real fleet's may not. Only the Go SDK sends that hint.

0.6.0 and the floor count a new worker's first dial in its first step's wait. Since 2deda16c Wayfarer connects first. With that commit undone, no handshake is spread either. These are single runs on tmpfs, where a sync is free:

| | Calm p99, ms | p99 after the loss | p99.9 after it | A node's memory, MiB |
| --- | --: | --: | --: | --: |
| With all the changes above | 15.8 | 39 | 71 | 1,374 |
| Workers take work before they have connected | 14.0 | 45 | 104 | 1,390 |
| With the index on, and a feed that is followed | 17.9 | 38 | 72 | 1,588 |
| The same, a few commits earlier | 16.8 | 54 | 88 | 1,691 |

The feed was at most 206 ms behind.

## The lone caller

It had seemed 6 to 21% slower than before short passes. Three pairs on tmpfs gave 484, 411 and 604 effects/s for 0.6.0, and 430, 552 and 572 for 2ff9d371, which is no difference.
Three more, with `GOGC=400` and on a machine that was getting busier, gave 557, 564 and 472 against 504, 395 and 262. After each of the closing runs below, on the disk, 0.6.0 did 165, 222 and 194, and the new build 251, 231 and 200. So no slowing shows beyond the noise.

## The result

`bench/fleet.sh` ran each build three times in turn, with the floor, on a 32-core machine and its disk. **Its host was busy:** it withheld 38 to 641 s of CPU in a turn, where the runs above lost under 1 s.
So these figures cannot be compared with earlier ones, and even their ratios are rough. The new build's turns include the floor's run.

| | 0.6.0 | The new build, shortly before 653dab8b | Floor | Goal |
| --- | --- | --- | --- | --- |
| CPU withheld, s | 397, 38, 384 | 110, 73, 641 | | |
| Calm p99, ms | 184, 42, 177 | 45, 39, 447 | 4, 14, 29 | 15 |
| p99 after the loss | 471, 313, 1,028 | 131, 157, 578 | 43, 103, 218 | 30 |
| p99.9 after it | 815, 549, 2,032 | 223, 244, 766 | 114, 181, 287 | 120 |
| 99% of orphans resolved, s | 11.3, 11.2, 12.5 | 11.2, 11.6, 11.6 | | 10 |
| p99 wait for providers, ms | 125, 248, 274 | 235, 175, 182 | | 250 |
| Every partition serves again, ms | 207, 91, 107 | 107, 186, 195 | | 200 |
| A node's memory, MiB | 1,104, 1,029, 1,033 | 1,450, 1,428, 1,458 | | 1,536 |
| µs an effect | 596, 652, 607 | 628, 639, 557 | | |

Every audit was clean, nobody healthy was fenced, and a mean of 39,000 attempts were live. In both third runs the generator was itself late by over 10 ms.
The median after the loss is within three times the floor's, and a third of 0.6.0's, as the goal allows on a slow host. But 0.6.0 lost more CPU at the median, and both it and the floor count a first dial. So the goal counts as missed.

On calm hosts there is one run each, with the counters: 200 ms after the loss before this work, and 83 without the new order of a pass. Their calm p99s were 35 and 33.
At 15,000 effects a second, one run on the busy machine had p99s of 63 to 264 ms in its last five spans of 5 s, for a goal of 50.

## What is left to the floor

These are a write's waits in ms, from the runs on calm hosts. The floor's write takes about 0.6.

| Part | Now | What is known |
| --- | --- | --- |
| The median in calm | 3.1 | 0.5 waits for a round, 1.6 is a commit around syncs of 0.4, and 1 is the sockets and the client. Four writes are most of the goal for the p99. |
| The median with a node down | 4.7 | The shard is about 70% busy, and a commit waits for a pass four times. |
| The p99 of a second with a collection | 35 to 65 | A mark takes 270 ms, about every 11 s on each survivor. Each catches thousands of writes, so this sets the p99. It needs a third of the garbage, or 0.3 cores less work. |
| The p99 of the second of the retries | 42 | Decoding 17,000 Begins and expiring their leases, probably. It was not profiled. |
| The p99 of the second of the loss | 68 | The floor has 51. |
