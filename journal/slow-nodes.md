# A node that is slow, not dead

[One judge](sick-nodes.md) has since replaced the rules of this entry.

## The problem

On 30 machines the p99 followed whichever one its host was starving, and among 300 there is always such a machine
([packets.md](packets.md#what-is-left)). A commit needs only the faster follower, but always its leader's loop and disk. So a
slow follower costs nothing, and a slow leader delays all its tasks. Failover noticed only a node that was silent, or whose
disk hung for a second.

## What was built

Each node times its log writes from the loop, so that a shortage of CPU shows as well as a slow disk, and sends the last second's
mean in its envelopes. One that has been over three times slower than a peer for 3 s hands its partitions over (c71b71a).

Three machines of two cores at 6,000 effects/s, the builds in turn, with one machine slowed. Each figure is a run's p99 in ms.

| | 684cb97 | c71b71a | Leaderships moved |
| --- | --- | --- | --- |
| No fault | 18, 20, 20 | 19, 21, 23 | none |
| A disk of 300 operations a second | 301, 303, 374 | 21, 22, 26 | 4, once |
| 6 busy loops | 46, 58, 58 | 55, 64, 99 | none |
| 16 busy loops | 741, 2,697, 19,841 | 26, 164, 206 | 4, 19, 23 |

With no fault, leaders moved in one run of 104, on up to 30 nodes, and that node was five times slower than its peers. On 30 nodes
the highest rate did not change: at 105,000 effects/s the p99 was 51, 54 and 56 ms before, and 51, 51 and 59 after.

## Wrong guesses

**That a node's speed can be seen while it leads nothing.** A starved node is quick enough as a follower, so it took its partitions
back every 7 s, and each return cost a few seconds of 100 to 440 ms. It now stays away for 5 s, then 20, 80 and 180 (482616f). In one pair of
70 s runs on one machine, with 16 loops, the p99 was 80 ms before that and 46 after.

**That the faster peer has room.** With all three nodes short of CPU, the one with the fewest leaderships looks fastest, is given
more, and becomes the slowest. In the [test of a sudden shortage](failover.md#a-sudden-shortage-of-cpu) that halved the work done:
5,400 effects/s with 43 changes of leader, against 10,800 with 10 before the rule. A node that has shed work in the last 30 s is now offered nothing (c7068b7).

## What is left

A mean misses a node that is descheduled only now and then, as with 6 busy loops: its writes averaged 1.2 ms. A high percentile
would see that, but also every collection of garbage. I did not try it.

## A disk that is throttled hard

At 10 operations a second a leader kept its partitions for the whole fault, and clients waited 40 s. The rule above failed in four ways once a write took about a second.

- A second in which no write ended had a mean of 0, which began the count of three again. A write that is out now counts for as long as it has taken.
- Peers that wait for the slow leader write nothing, and report 0 too. That no longer resets the count. At first it only paused it, and one take of the scenario in 60 still had its slow leader after 7 s. What they last reported now stands in.
- A leader whose entries are stuck stops serving, and only serving leaders were handed over. Each time that it served again was also counted as an election.
- The library orders the successor to campaign once it has seen its acknowledgement of the whole log. We hold acknowledgements until the leader's own sync, and a hand-over is given up after 700 ms.
  The leader now gives that order from the held acknowledgement. With only this taken out again, the simulated leader stays at writes of 1.5 s and 4 s, and leaves at 400 ms.

This was checked in the simulator, and not again on a throttled volume.
