# A CI that passes on a slow host

A run failed after 2,028 s, on a virtual machine that was about four times slower than usual, with a load average over 100. The store's tests under the
race detector reached go test's limit of 10 minutes. The plain tests failed too, but only the last 2,000 characters were kept, and they were a dump of goroutines.
Local runs of `go test ./...` had failed in `TestFailover`, the large Settle, and a backup's read.

## Causes

`go test ./...` ran 32 packages at once, each with up to 32 tests, beside the simulator and the linker. Nodes take a peer for silent after 200 ms, and a leader resigns after 500.

| Tried, on `TestFailover` | Result |
| --- | --- |
| 24 busy loops on the test's 2 cores | It passes in 56 s, against 19. With `GOMAXPROCS=4` in place of 32 it takes 51 s, so nodes keep their default shards. |
| Each sync of the log delayed by 0 to 40 ms | It passes in 36 s. |
| No sync for 1 s in every 2, or for 3 s in every 6 | It passes. |
| Each sync delayed by 0 to 200 ms, or 0 to 500 | It reaches its 30 s, mostly because its steps are slow. Elections do end, but one took 4 s and five terms: the first try gets 200 ms whatever the disk does. |

I did not reproduce the failure itself. In its log one node learned of a term 6.5 s after its peer, so that shard had stood still, which no election timer can mend. First touches
of memory are my suspect: on a good day huge pages cost 3.3 s a GiB here, and small ones 0.9.

The large Settle's test was wrong, and failed at once beside the busy loops. It never got to the Settle. A node that hears no majority says so immediately, and the test repeated
its call immediately, so one stall used up all five tries. It now waits until the node serves, and still has five. With the old fault put back and one shard, both versions fail.
With 12 shards on the loaded machine the new one passed with the fault in, and the old one failed only on "no majority": the links' pacing needs a fast sender to show.

Two wrong guesses:

- That nodes touch too much memory at start. An idle one has 62 to 65 MiB of its own, at any number of cores.
- That the log rewrites large pages, since the kernel charged `test/cluster` with 58 GB. A trace of the block layer showed writes of 4 and 8 KiB. The charge is for whole folios.

## What changed

- **Tests with no short deadline run in the first stage,** with the simulator and the planted bugs. That includes the store's, with and without the race detector. A new package counts as one with deadlines.
- **The others run three packages at a time** on 32 cores, with four tests each. The busiest keeps five cores busy. On 20 cores that others had loaded to an average of 100 to 130, they took 334 s, and the race
  detector's 223 s, with no failure of timing. `TestWholeTrips` under the race detector passed six times of six there, and `test/promises` 25 of 25, with no search much over a second.
- **Compiling comes before the clusters.** Each copy of the tree had compiled the module anew, since its folder's name was part of what was built. `-trimpath` ends that.
- **`TestACrashAtEveryStepOfARepair` repairs 85 disks, not 270.** The rest were the same, byte for byte. The test of every flipped bit was three long subtests, and is now 24.
- **A failed run ends with a digest** of at most 1,800 characters, unless the names alone are longer.

I rejected keeping the nodes' folders in memory, since syncs would then take no time, and the fault tests would meet fewer calls in flight. I also rejected a lock that admits
only so many clusters, which would have helped a plain `go test ./...`. The wait would count against each package's 10 minutes, and tests with two clusters could deadlock.

Many tests still make plain calls and take `unavailable` for a failure. A stall of half a second at the wrong moment fails them, and only the idle cores guard against that.

The simulator's 20,000 seeds are the same on every host, but any change to the code gives them other schedules. One of them found a new fault while I ran them: the directory
took word of a member that it did not have. So they must be run on the very commit that is submitted.

Race-built nodes with poisoned pools needed no change. A test with the race detector builds its nodes with it, which turns the poison on, and fails if a node's log reports a race.
`client` and `test/promises` kill and pause such nodes under load.

## A review of changed tests

| Change | Verdict |
| --- | --- |
| The backup tests repeat a read that is `unavailable`, for 10 s | As strict: only reads, only that code, and the same comparison. |
| A stuck partition is measured from its first second | Stricter, and as it was in the last release. |
| The outside check's hindsight, its second search, and leases tied to epochs | They only take orders away, or narrow times, and only an order that is found passes. They can raise a false alarm, and hide nothing. |
| The tours' audit exempted every amended charge from "the step that unfounded it may not finish" | Weaker. It now exempts none that was seen to stand on all its bases. A ledger that blames no step for amendments fails seed 95. It raised no alarm in 20,000 seeds. |
| Admission's tests became the scheduler's | Reads behind a backlog, a window that fills with writes that never land, and the forgetting of namespaces had lost their tests, and have them again. |
| | The 10 ms bound on the leaders' queue has no meaning once they pull. The queue at a slow disk has a bound in its place, of the window's 100 ms and a tenth. |
| | A shard no longer calls itself overloaded while shed tasks come back at their pace. The old test asked that only to show that a backlog was left, which the new one also demands. |

## Two races in the released tests

Both showed while the released SDKs ran against today's nodes, and neither is a fault of a node.

- The second release's Python SDK could read OpenTelemetry while its own thread was importing it. Its observe-only scenarios hung in 3 of 1,176 runs, and in none of 1,440 once the driver imported it first.
- The first release's harness went on as soon as it had sent SIGSTOP. Today's nodes can commit a claim before the signal takes effect. Under heavy load the scenario that pauses all three
  failed in 6 of 46 runs, and in none of 47 once the harness waited for the stop, as later releases' does.
