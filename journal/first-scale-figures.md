# The first release on 3 to 300 nodes

These were the manual's figures for the first release. Its generators were a few batching clients, and not a fleet of workers.

| Goal | Measured | |
| --- | --- | --- |
| The peak on 300 nodes, p99 within 50 ms | 40 ms; 51 ms with half the generators | narrowly met |
| A silent rack: serving within 1 s, p99 within 250 ms, orphans resolved within 30 s, repair unaided | 458 ms, 71 ms, 21 s, yes | met |
| The rate within 50 ms grows 7 times from 3 nodes to 30 | 3 to 4 times: from 30,000 effects/s to 90,000 or 120,000 | missed |
| 300,000 effects/s within 50 ms on 300 nodes | 162,000; at 303,000 the p99 is 69 and 135 ms | missed |
| The peak times 10 on 300 nodes | About 430,000 live attempts, p99 86 ms | carried |
| An idle node at 300 costs at most 1.5 times one at 30 | At most 1.1 times | met |
| Growing, shrinking and restarting keep p99 within 100 ms | 51 to 67 ms; on slow machines 290 and 369 ms | met, but not on those |

No audit found anything wrong. Waits are new work's ledger wait, from [merged histograms](../docs/wayfarer.md#several-generators).

## Method

Each node had its own virtual machine of 2 cores and 8 GiB, with TLS, 3 replicas and 4 partitions a node, in up
to 8 racks. The network is a tunnel in user space, which under load takes as much of a machine's CPU as the node
does. Hosts withhold CPU from their guests, at times a whole core. So these figures understate real hardware, and
depend much on which machines were given:

| Machines | Least round trip | Generators' cores |
| --- | --- | --- |
| A | 1 ms | 8 |
| B, the 300 | 2 ms | 4 |
| C | 3 ms | 8 |

One caller's effect takes 16 ms on C. The workloads are shortened copies, with a fresh seed for each run.
Generators had machines of their own.

    wayfarer run W.json --addr ADDR,... --scale S --seed N --shard I/N --start-at TIME --report I.json
    wayfarer merge *.json

## The peak on 300 nodes

`wayfarer-peak.json` for 100 s, the last 50 measured, with its burst.

| Scale | Generators | Effects/s | Live attempts | p50 ms | p99 ms | Median node |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 6,362 | 43,276 | 15 | 40 | 0.22 cores, 228 MiB |
| 10 | 20 of 24 | 52,787 | 360,245 | 25 | 86 | 0.53 cores, 774 MiB |

At scale 10 all 24 generators ran and passed their audits, but four reports were lost. `init` took 0.4 and 0.8 s until all 1,200
partitions served.

## A silent rack

`rack-silent.json` for 135 s on 300 nodes, with 4 generators and `--repair-after 20s`. At 90 s, 35 to 46 ms after 5,000 attempts
were orphaned, a script froze one rack's 38 processes with SIGSTOP. They stayed frozen through the audit.

| | |
| --- | --- |
| Every partition served within | 458 ms |
| p99 in the 30 s before, and after | 51, 71 ms |
| Provider wait's p99 before, and after | 0, 202 ms |
| Reads' p99, over the run | 232 ms |
| Orphans resolved: 99%, all | 10.1, 20.9 s |
| Their steps done | 37 s |
| Healthy attempts fenced | 0 |
| Groups back at three replicas | 457 by 28 s |

A rack holds an eighth of the leaders, and they are gone for under half a second, so fewer than 1% of the next
30 s's effects meet the outage. The longest wait of an ordinary trip was 468 ms. The reads go through
a node chosen at random, which takes 200 ms to notice that a leader with which it shares no partition is silent.

## The highest rate

`throughput.json` for 16 s (24 s on 300 nodes), the last 12 measured. Each cell is thousands of effects/s, then each
run's p99 in ms. Bold is the highest rate whose median is within 50 ms. Below 300 nodes, the rates took turns on one
cluster, after a run to warm it.

| Machines | Nodes | Generators | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 3 | 1 | 12: 26, 28, 30 | 24: 28, 31, 33 | **30: 44, 48, 60** | 33: 43, 54, 54 | 39: 55, 62, 68 |
| A | 3 others | 1 | 12: 23, 24, 34 | 24: 37, 45, 49 | **30: 45, 46, 57** | 36: 51, 54, 63 | |
| A | 10 | 2 | 21: 22, 37, 52 | 30: 28, 30, 31 | **42: 42, 42, 50** | 54: 49, 53, 61 | 66: 57, 67, 69 |
| A | 10, later | 2 | 42: 63, 71, 72 | 48: 97, 108, 178 | 54: 90, 106, 111 | | |
| A | 30 | 4 | 60: 31, 44, 63 | 90: 33, 38, 41 | **120: 42, 47, 55** | 150: 53, 58, 63 | 180: 79, 85, 91 |
| A | 30, later | 4 | **90: 41, 46, 49** | 105: 51, 51, 59 | 120: 51, 63, 65 | | |
| B | 300 | 60 | 120: 39 | **162: 46** | 210: 59 | 303: 69, 135 | |

The later runs are on the same machines; on 30 nodes each three were on a fresh cluster, and 90,000 was its first load. The p99 follows the load
little, so a small change in the machines moves the highest rate far. At the limit the median machine used 1.3 of its 2 cores.
Slower sets of machines gave 1.5 and 6 times from 3 nodes to 30, from a base of 12,000.
Each generator has its own shared tasks, so the hottest task does not grow with the rate.

**The limits are packets and the slowest machine.** On 3 nodes many operations share each packet. On 300, a node serves 60
generators, and nearly every operation travels alone. At 303,000 effects/s the median node's process used 0.62
cores, and its machine 1.27 of 2. The p50 was 21 ms, and the median generator's p99 58 ms in both runs. But at any time some
machines were being denied half a core or more. Those runs are of a commit whose leaders stayed on a slow node.

These are clusters as `init` lays them out: where the racks allow, in threes that share all their partitions, so a node has 2
Raft peers. After growth or repair it has more, and sends more packets for the same work. A rack's loss and return
leave a median of 5 peers.

## A slow node

Three nodes of A at 6,000 effects/s, one of them slowed, three runs each. Leaders leave a node only when it is [much slower](../docs/recovery.md) than its peers.

| | p99 ms | Leaders |
| --- | --- | --- |
| No fault | 19, 21, 23 | stay |
| Its disk does 300 operations a second | 21, 22, 26 | leave within 5 s, and return within 3 s of its recovery |
| 6 busy loops share its cores | 55, 64, 99 | stay |
| 16 do | 26, 164, 206 | leave; that commit took them back too soon, which gave the longer two |

## An idle node

The median node, in the first half minute after `init`, and in brackets the highest.

| Nodes | CPU, % of a core | Memory, MiB | Connections to nodes |
| --- | --- | --- | --- |
| 30, on C | 6.5 (8.9) | 41 (50) | 32 (58) |
| 300 | 4.5 (9.1) | 45 (243) | 10 (598) |

A connection carries one direction: at 300, 4 serve the node's 2 Raft peers, and 6 the directory's replicas. Those replicas,
and a node that answers `status`, talk to every node. So does a node that forwards requests. A connection closes when it has
been idle for a minute.

## Growing, shrinking and restarting

Under `wayfarer-peak.json` without its burst, 3 nodes with 48 partitions grew to 12, nine were removed at once,
and the three were restarted in turn with SIGTERM. Every step finished, and no healthy attempt was fenced. The tests in `test/cluster`
also demand that no call fails.

| Machines | Grown in | Shrunk in | p99 of the run | A second's p99: before growing | While replicas move | While restarting |
| --- | --- | --- | --- | --- | --- | --- |
| A | 10 to 11 s | 23 to 26 s | 51, 56, 67 ms | up to 40 ms | up to 157 | up to 112 |
| C | under 15 s | 36 s | 369 ms | 87 to 200 ms | up to 868 | up to 868 |
| | under 15 s | 30 s | 290 ms | 81 to 140 ms | up to 680 | up to 264 |

On C three nodes were already at the limit. Shrink only to a size that has room to spare.
