# A control loop and shards

## The problem

One goroutine served a whole node. A wide task or a burst of reads kept it from answering pings, so peers took the node for
dead, elected, and gave the same work to the next leader. It also capped a node: on 8 cores it carried about what it did on 2.
[stalls.md](stalls.md) has the cases, and [cores.md](cores.md) the rates.

## The options

Only the last was built. The others were given up on paper, so there are no figures for them.

| Design | Why not |
| --- | --- |
| A shard is a whole node, with its own log and store | The number of shards would be part of the folder, and the witness, repair and erasure would each be multiplied. Syncs would not be shared. |
| Raft stays on one loop, and only the state machines move to workers | Judging, saving and rewinding are synchronous with Raft today. Each would become a protocol, and one loop would still touch every request. |
| One loop that forks its heavy phases and joins them | It uses more cores, but a slow request still holds up the pass, and so the pings. |
| One lock for the node, released while a machine runs | The least change. But nothing could be tested alone, and a stall under the lock stops everything. |
| **Shards own replicas, and share the log and the store** | |

## What the loops share

- **The log** has a mutex. Any loop that finds it idle seals all that is staged, and the lane marks the write as done. If the loop
  that began a write had to finish it, one busy shard would hold up every acknowledgement.
- **The copy of the directory** has a lock, and is not the control loop's alone. A reply that carries a new version must not reach
  its client before the node has that version, or a key could be used at a node just after that node had revoked it.
- **Verdicts on peers** are written by the control loop, and read through atomics. It sees the head of every envelope, but is
  not woken for a shard's, so on two cores it adds no switch of goroutines to a write.

Everything else is posted. A call for another shard's group is lent to it, much as it would be forwarded to another node.
Ids of forwards carry the index of their shard, so nodes need not agree on how many they have.

## What changed on the way

- I planned to have followers wait for a leader whose node still answers pings. That made failovers four times slower where the
  leader could not hear, had restarted, or had a hung disk: 1.5 to 1.9 s against 0.3 to 0.7 s, in 100 seeds each. Now a node must
  *say* that a shard is busy. The price is that one stuck shard slows the failover of its node's other shards too.
- A review of the shared log found three faults before any run did. A compaction between two reads could make a backup skip entries,
  tell a peer that a committed entry had never been there, or take entries that Raft reads in order to campaign.
- Giving up replicas was all or nothing. Now one shard can refuse after another has closed its own, so a closed replica is opened
  again if the directory that is finally stored still has it.
- I first let news of the directory wait for the control loop's tick. A scenario that changes a provider and claims at once saw the
  old settings, so an envelope with another version now wakes that loop. The copy is still only eventually current.
- A renewal for several partitions first went to the shard of its first attempt. If that shard were stuck, the leases at the others
  would end. It now goes to the shard that has run most lately.
- The simulator's check of leases first counted a stall of any loop against every lease, and failed 5 seeds of 5,000 for expiries
  at shards that had been running. It now counts the stalls of the loop that holds the lease.

## What the simulator cannot see

It runs one pass at a time, so it shows any order of passes but no data race, and no seal in the middle of a pass. Tests with the race
detector cover the log, and race-built nodes were run under `wayfarer --random-faults`.

## Before and after

The last build with one loop (22f4672) and the first whole one with shards and quick suspicion (5adcb40) took turns on a quiet machine. These are three runs each.

| | One loop | Shards |
| --- | --- | --- |
| Rack killed: p99 in the next 30 s, ms | 39, 30, 29 | 34, 35, 28 |
| Rack silent: the same | 60, 49, 65 | 28, 28, 29 |
| Rack silent: p99.9 | 406, 385, 393 | 52, 67, 57 |
| p99 before the loss, ms, in all six | 15 to 29 | 17 to 21 |
| 42,000 effects/s on 2 cores: p99, ms | 68, 56, 47 | 198, 95, 70 |
| The same: CPU for an effect, µs | 98, 98, 94 | 100, 100, 98 |

The silent rack's gain is [suspicion's](suspicion.md). Near the limit of two cores the new node is worse.

## Two cores carry less

I guessed that this came from full rounds that no longer wait for an idle log, or from the cap on unjudged writes. Neither is the cause. These builds took
turns with one generator, in runs of 12 s. The host withheld CPU from some of the new builds' runs, but not from the second round.

| Build | p99 at 42,000/s, ms | Carried of 54,000/s | CPU an effect there, µs |
| --- | --- | --- | --- |
| One loop (22f4672) | 7,057, 64, 57 | 54,600, 53,700, 53,500 | 83, 80, 82 |
| Shards, as shipped | 102, 354, 83 | 44,700, 43,600, 43,900 | 106, 107, 106 |
| A lone shard's round waits for the log (72347e3) | 59, 84, 85 | 42,300, 45,700, 35,500 | 109, 102, 126 |
| The same, with 2,048 unjudged writes | 131, 60, 81 | 45,200, 49,100, 41,400 | 101, 94, 111 |

The old node's cost falls from 96 to 82 µs as the rate rises, and the new one's does not. So its batches probably stop growing. Admission's window and the
millisecond's slice both bound them, and I have not profiled either at this rate. That is the next thing to do.
