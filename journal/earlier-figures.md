# The figures of earlier releases

These are the measurements of 0.2.0 (d979f05) and of the first release, as their manuals gave them. A figure is of 0.2.0 unless its text says
"the first release". To repeat one, run its command in a checkout of that release. They were taken on other machines and days than
today's [performance](../docs/performance.md), so compare them only with each other.

## Speed

In 0.2.0, three nodes of two cores each carried 42,000 effects a second with a p99 wait of about 100 ms, and at most about 44,000.
The first release carried about a quarter more, and was [level with sharded PostgreSQL](#against-other-stores) on the same cores. It takes a client that batches, as the Go SDK
does when one process runs many agents. Work that stays live for long costs more: see `peak5`.

An effect is three replicated writes: begin, claim and commit. Its *wait* is the time that all
three take, counted from when the work was due, with any refusals and back-off.

### Results

Each cell is the median of three runs on a quiet 32-core EPYC virtual machine, with the range.

| Offered, a second | Carried | p50 wait, ms | p99 wait, ms | CPU an effect, µs |
|--:|---|---|---|---|
| 42,000 | All | 45 (44 to 46) | 102 (83 to 354) | 102 (101 to 102) |
| 54,000 | 43,900 (43,600 to 44,700) | 143 (143 to 151) | 4,700 (3,400 to 6,600) | 106 (106 to 107) |

    SCALES="7 9" EDIT='.warmup_s = 4 | .duration_s = 12' bench/run.sh throughput

Nodes of 8 cores carry about twice what nodes of 2 do. On separate, noisy machines with TLS, the highest rates within a p99 of 50 ms were
48,000 and 24,000 (`bench/run.sh cores` finds them on one machine). With `--memory 768MiB`, Wayfarer's peak had a p99 of 20 ms and took 692 MiB
(`bench/run.sh small`, cut to 130 s). Those are single runs.

These runs are too short to show compactions. The cases below, and the comparison with other stores, were measured on the first release only.

| Case | Load | p99 wait | Also | Machine |
|---|---|---|---|---|
| `throughput` | 60,000 effects/s | 27, 28 and 31 ms | 68 µs of CPU an effect, on all nodes together | C |
| | 48,000 | about 50 ms | the highest rate with that wait | D |
| | 72,000 | 39, 44 and 90 ms | 62 µs; this did not repeat on D | C |
| | 72,000 offered | 10 to 15 s | 49,000 to 63,000 were carried, in nine runs | D |
| with 300 bytes of payload, 40 s | 84,000 | 25, 26 and 27 ms | no higher rate was tried | C |
| the same for ten minutes | 72,000 | 29 ms | 932 MiB; the disk could not hold ten minutes of full payloads | C |
| `throughput`, 20 s | 36,000 | 39, 41 and 48 ms | 109 µs | A |
| `tls` | 66,000 | 33 ms | no other rate was tried | C |
| `history`, ten minutes | 36,000 | 52 ms | 43 to 58 ms by the minute, with no trend | A |
| memory at 2 and 20 million effects | | | 832 and 885 MiB a node | A |
| reads of old tasks | | 20 ms | 5.5 ms once the load is 6,000 | A |
| disk at 22 million | | | 925 bytes an effect and replica, log included; 768 are payload | A |
| a restart at 22 million | 6,000 | 14 ms | ready 0.6 s after its start | A |
| a wiped node at 22 million | 6,000 | 28 ms | 19 GiB rebuilt in 110 s | A |
| `peak` | 6,000, with 40,000 live attempts | see [failures](#with-no-fault-or-one-node-down) | 944 and 952 MiB a node | C |
| `peak5` | 30,000, with 207,000 live attempts | 993 ms | 43 ms in the median second; its burst to 45,000 overloads the nodes; 3.4 GiB | C |
| `caller` | one agent | 2.1 ms | p50 1.53 ms; three bare replicated syncs take 0.84 ms | C |
| `json` | 6,000 | 20 ms | | C |
| `reads` | 52,100 reads/s and 1,000 effects/s | 11 ms | reads: p99 9 ms | C |
| `large` | 6,000, 1% with 100 KB payloads | 10 ms for the small | | C |
| `idle` | 6,000, with 2 to 4 s between steps | 14 ms | | B |

### Method for speed

    bench/run.sh              # every case
    bench/run.sh json reads   # some

[Wayfarer](../docs/wayfarer.md) starts three nodes, pins each to two cores, and keeps to the other cores
itself. Arrivals are a Poisson process that does not slow down when the ledger does. Each run has a
fresh seed. Every wait in the table of cases is one run's.

Each machine ran one cluster at a time. A, B and C are virtual, with 32 cores, on hosts with other tenants. A and C are AMD EPYCs, and B is an Intel Xeon.
B and C at times had other work on their spare cores, and D had none. All nodes share one disk
and talk over loopback, so a real network adds three round trips to the leader and three between
replicas. A sync of 4 KiB takes about 0.3 ms on A, 0.15 ms on B and 0.25 ms on C. The same load can give twice the p99
from one run to the next, so measure on your own hardware.

The rows with 300 bytes are `throughput.json` with `decision_bytes`, `request_bytes` and `result_bytes` of 100 in each trip. The figures by the minute came from a generator patched to print them.

No audit of the runs on A, B and C found anything wrong. That of the run with the wiped node read only that run's own million effects.

### Against other stores

This too is of the first release. Each system had three nodes of two cores on one quiet AMD EPYC virtual machine, and each peer three shards with a primary on each node.
An effect was three dependent writes, each synced on a majority, with 768 random bytes in all. One client batched alike for all.
Figures are the median of three passes of 4 s, with the range. Treat gaps under 25% as noise.

| System | Peak effects/s | CPU an effect | Highest rate with p99 within 50 ms |
|---|--:|--:|---|
| intentledger | 60,300 (60,100 to 69,900) | 70 µs | 60,000 (50,000 to 70,000) |
| PostgreSQL 18.6: `unnest` batches, `ANY 1` of two standbys | 62,300 (60,400 to 70,500) | 77 µs | 50,000 (40,000 to 50,000) |
| Valkey 9.1.0: Lua, `appendfsync always`, `WAITAOF` | 70,700 (67,900 to 77,600) | 65 µs | 40,000 in one pass; its p99 was about 60 ms in the others |

etcd was measured apart, on a busier machine:

| Peak effects/s | intentledger | etcd |
|---|--:|--:|
| Both batched; etcd as three clusters | 65,900 | 26,400 |
| Neither batched; one run | 16,300 | 6,500 |

Batching is worth about four times to both, so a fleet of processes with a few attempts each should expect the second row.

- The peers kept no leases, overlap checks or history, and ran no compaction.
- PostgreSQL and Valkey had no automatic failover. Valkey can lose acknowledged writes when it does fail over.
- All nodes shared one disk and talked over loopback.
- The harness is not in this repository.

## Failures at the peak

These figures are for three nodes of two cores in three racks, with default settings, at Wayfarer's peak: 6,000
effects a second and 40,000 live attempts. Waits are the p99 of new work's time in the ledger. Only the loss of a rack,
stalls and overload were measured again for 0.2.0. Elsewhere each figure is one run of the first, with a fresh seed. Every audit was clean, and no healthy attempt was fenced.

### A rack is lost

One of the three nodes goes, and 5,000 attempts are orphaned with a claim in doubt, at providers that are 87% full.
The node returns 31 s later, or 70 s later in the plot.

![Waits and unresolved claims through the loss of a silent rack](../docs/images/rack-loss.svg)

Each cell is the median of three runs on a quiet machine of 32 cores, with the range.

| | Killed | Silent |
| --- | --- | --- |
| Wait in the 30 s before, ms | 20 (17 to 21) | 19 (17 to 21) |
| Wait in the next 30 s, ms | 34 (28 to 35) | 28 (28 to 29) |
| The same at p99.9 | 57 (48 to 64) | 57 (52 to 67) |
| Every partition serves within, ms | 35 (32 to 37) | 99 (95 to 100) |
| Rise in the p99 wait for providers, ms | 0 (0 to 0) | 0 (0 to 6) |
| 99% of the claims resolved, s | 9.5 (9.5 to 9.5) | 9.1 (9.1 to 9.7) |
| All resolved, s | 16 (12 to 21) | 12 (11 to 15) |
| Most memory of a node, MiB | 1,096 (1,054 to 1,127) | 897 (896 to 915) |

A claim took one check. With storm control off, in one run of the first release on B, the p99 wait for providers rose by 303 ms.

A silent rack is replaced that soon only where nodes can [suspect](../docs/recovery.md#suspicion) it. On a busy machine or a long link they fall back on fixed
timers, and a third of the partitions stop for 0.4 s, as in the plot. With a node that pauses for 300 ms in every 3 s, at the peak rate with short trips,
p99.9 was 98 ms (97 to 133).

The first 5 s of resolving are the lease. If new work kept the providers 87% full, the spare capacity would put
the floor at 13 to 16 s. It is lower because orphaned trips make no calls while they wait. The last claims are at
the lookup provider, where "not found" counts only after its late-call bound of 14 s.

With 2,000 separate workers, of which 829 fell silent with the rack, one run of `fleet` was much worse. The wait rose from 30 to 381 ms, and to 745 ms at p99.9.
Every partition served within 123 ms, the wait for providers rose by 116 ms, and 99% of the claims were resolved in 8.3 s.

### With no fault, or one node down

| | Wait on C, ms |
| --- | --- |
| The peak, with a burst of 1.5 times | 11, 11 |
| The same with one node down throughout | 13, 14 |

A few waits last 2 to 3 s, in the wide trips whose agents contend for a slot. One run on an earlier commit had a wait of 17 s, whose cause is not known.

### A hot trip

One task with 200 sub-agents, one budget and instant providers sustains 33,300, 38,700 and 40,800 effects a second on C,
with no overspend. On B, with a task at 10,000 a second, other tasks waited 10.0, 12.0 and 12.6 ms, against 5.4, 6.2 and 6.9 ms
when calm. In the ledger alone, an operation on a task of 100,000 effects costs a leader 1.4 times one on a new task, and a follower
1.8 times. With a calendar filled out of order it is 2.0 and 3.1 times, or a microsecond more (`go test -bench . ./internal/server/ledger`).

`corporate-fanout.json` has trips of 200 agents, of whose calls about 1% end unclear:

| On B, three runs, data in memory | `GATE_STEP` | `GATE_TASK` |
| --- | --- | --- |
| Wait of the wide trips | 2.3 s | 10.4 to 10.9 s |
| Wait of ordinary trips beside them | 6 to 7 ms | 6 to 8 ms |

Keep the default, `GATE_TASK`, when one step's outcome changes what the others should book. Choose `GATE_STEP` for
a wide task whose steps are independent: slots and budgets are held just the same, and only the steps that a doubt
concerns wait.

### Zombies

In three runs of `zombies.json`, 2,576 to 2,610 commits by superseded attempts were refused and none was accepted. No
duplicate stood at a fencing or idempotent provider, and 19 to 22 steps parked behind the opaque one. With the
lookup provider's bound above the pause there was no late effect. With pauses of 20 s against a bound of 12 s there
were 163 to 182, and all were cancelled, half within 2 s and the last after 17 s.

### Stalls

`go run ./bench/stalls` then tried 23 ways to stall a cluster, and timed 200 unrelated effects a second meanwhile. They should wait at most 50 ms at
p99 and 250 ms at worst, and no leader should change. These are single runs. The host withheld CPU during those that missed.

| Case | Bystanders' p99, ms | Their worst wait, ms | Also |
| --- | --: | --: | --- |
| 5,000 claims of one task in doubt | **95** | 104 | |
| Settling 50,000 claims of a closed task | **69** | 75 | Done in 1.7 s |
| A close cancels 2,000 effects | 8 | 12 | 600 a second |
| 5,000 long `ListEffects` at once | 9 | 14 | Done in 8.4 s; **one leader changed** |
| 400 reads of 3 MB tasks on disk | 45 | 51 | |
| 1,000 callers with requests of 1 MiB | **816** | **945** | |
| Late claims on a step of 100,000 effects | 26 | 26 | |
| 100,000 doubts meet 32 workers | 31 | 63 | Checked in 11 s |
| One namespace has 20,000 callers | **56** | 77 | |
| 2,000 waiters on one slot | 8 | 12 | Done in 2.7 s |
| 9,000 providers are set | 8 | 8 | Done in 0.2 s |

The other twelve cases pass. A rack loss that orphans a trip of 10,000 sub-agents delays it to 8.9 s, against 7.0 s on separate tasks. An overloaded
node stops in 0.5 s. With `-times 10`, on a busy machine, bystanders' p99 was 84 to 134 ms in four of these cases, and the rest were not repeated.

### Overload

`bench/run.sh overload` measures what nodes of one core can carry, and offers them three times that for 15 s.
[Operations](../docs/operations.md#overload) says what waits and what is shed. These are single runs, and none fenced a healthy attempt.

| Case | Result | Goal |
| --- | --- | --- |
| Finished during the surge | 91% of the 34,300 effects/s that 2,000 closed trips had finished | 90% of the capacity |
| Fresh work's p99, 5 s after it | 401 ms, against 16 before. **Missed:** it was still over 50 ms when the run ended, 25 s after the surge. | Normal |
| `stalls flood`: 400,000 tasks at once | 13.1 s, against 9.6 s when paced | Half as long again |

On virtual machines of 8 cores, with nothing pinned, the noisy namespace gave bystanders a p99 of 72 ms, and 115 at ten times its size.
Large requests gave 240 to 670 ms, and up to 900 at ten times its size, mostly from one stall of about a second in each run. In one of those three larger runs a leader changed.

The quiet namespace costs the noisy one a quarter of its rate. The SDKs send large requests to a node 2 MiB at a time. A crowd of
separate clients is not held back like that, and a node reads each of their messages before it refuses it.

With 2,000 workers on nodes of one core, which cannot carry their peak, a rack was lost for 15 s. The other two nodes went on at 200 to 2,900
effects a second, with waits of up to 20 s. Fresh work's p99 was under a second 10 s after the rack came back.

### Method for failures

    bench/run.sh unchecked peak down hot neighbours gates zombies overload
    EDIT='.warmup_s = 35 | .duration_s = 78 | .events[].at_s |= (if . == 90 then 45 else 76 end)
      | (.events[] | select(.for_s)).for_s = 31' bench/run.sh kill silent
    wayfarer plot silent.json > rack-loss.svg

The machines are those of [the runs for speed](#method-for-speed). `kill` and `silent` ran side by side, on 16 cores each and one
disk, which lengthens their waits. The plot is of a whole run of the first release on B. The shortage of CPU was two busy loops on each
of the nodes' cores.

## Clients and the console

These are from various releases up to 0.7.0, and were not measured again for it.

### Go

On a shared Xeon virtual machine over loopback, with default garbage collection: the client on 2 cores, and
one node on 2 others. A step is three writes with 256-byte payloads. Each range is of three runs.

| work | callers | operations/s | client CPU each |
| --- | --: | --: | --: |
| reads, `Stream` | 2,048 | 509,000 to 525,000 | 3.0 µs |
| steps, `Stream` | 2,048 | 101,000 to 122,000 | 9.0 to 10.5 µs |
| steps, `Stream` | 64 | 46,000 to 52,000 | 14 to 15 µs |
| steps, `UnaryProto` | 256 | 26,000 to 28,000 | 46 to 54 µs |
| steps, `UnaryJSON` | 256 | 20,000 to 22,000 | 61 to 70 µs |

200,000 live attempts with 5 s leases take 0.11 to 0.12 cores and 660 bytes each, and no goroutine or timer
of their own. With 3,000 attempts on 600 ms leases and three nodes, ten runs fenced none. The slowest read
took 400 ms when a node went silent, and 23 ms when one was killed.

    BENCH_ADDRS=127.0.0.1:7400 go test ./client -run '^$' -bench 'Step|Read' -benchtime 2s
    go test ./client -run '^$' -bench 'LiveAttempts|Failover' -benchtime 1x

### Python and TypeScript

On busy 32-core machines, a Python request took 0.6 ms more than Go's (`bench/calls/calls.py`). Holding 2,000 attempts took under 2% of a core, and 90 MiB (`sdk/python/bench/live_attempts.py`).
With Node 20, a request took about 1 ms more than Go's (`node build/scripts/calls.js`). One process held 2,000 attempts through a 12 s block of its event loop, for 2% of a core (`npm run bench`).

Under an adapter, a turn of several calls or an approved one costs one more write. `sdk/python/bench/adapters.py` and `npm run bench:vercel` measure the time that each adds.

### The MCP proxy

The median time of one effect, through the proxy and with the same tool call wrapped in the Go SDK's shortest
step. Agent, proxy, upstream and three nodes share 2 cores of an overloaded EPYC virtual machine. Each range is of three
runs of 400 effects.

| Arguments | Go SDK | Proxy | Added |
| --- | --: | --: | --: |
| 200 bytes | 5.9 to 6.9 ms | 9.6 to 10.9 ms | 3.7 to 4.0 ms |
| 100 KB | 16.5 to 17.5 ms | 23.0 to 24.8 ms | 6.5 to 7.3 ms |

    taskset -c 0-1 go test ./test/mcp -run '^$' -bench AddedLatency -benchtime 400x -count 3

That includes the request for the upstream's tools. A task's first call takes two more writes if it sets `budgets`, and
`charged` takes one more for each call. These runs have neither.

### The console

With 1,061,347 tasks stored and 10,000 claims waiting, a page was painted in 25 to 41 ms from a link, and in 121 to 136 ms in a fresh tab (medians). Three idle nodes and Chromium shared
4 logical CPUs of a busy Xeon. To repeat it, run `CLUSTER='{"addrs":["127.0.0.1:7400"]}' node timing.js TASK...` in `test/console`.
Searching all names of 20 million tasks, on three nodes of two cores, raised the p99 of 5,000 effects/s by about 20 ms.
