# FC8: Running attempts wait long on a full node of 256 MiB

Status: open. The cause of the slowest runs is fixed, but the test can still fail on a busy host.

An independent review (a model) found it in d979f05. A quarter of the claims still waited after 15 s, and a turn could take 150 s to come. It was narrowed in [encoded-calls.md](../encoded-calls.md).
In `go run ./bench/stalls full` every attempt finishes, within the memory, but that case allows 15 s.

A small node now stops taking attempts sooner: it is short once fewer than 88 MiB of its heap are free. These runs had three nodes and the load on four cores of a busy host, whose speed varied by a factor of two.

| Build | Attempts let in | Finished in, s |
| --- | --: | --- |
| With cgo, before | 54,000 | 25 |
| With cgo, after | 37,000 to 38,000 | 12 to 16 |
| Without cgo, as released, after | 53,000 to 61,000 | 23 to 47 |

Without cgo the store's cache lies in the heap. It is empty while attempts are let in, and then takes the room that their claims need. Four checkpoints a second while memory is short gave 25 and 33 s against 31 and 47, which is within the noise.

**Fix.** The store tells the governor how full its cache is, and the node is short sooner by the part that is not filled yet. These runs took turns, without cgo, on four cores of a host with a load of 80 to 90.

| Build | Attempts let in | Finished in, s |
| --- | --- | --- |
| Before | 53,047; 61,905; 59,805 | 22; 46; 40 |
| The unfilled part counted as in use | 39,630; 55,190 | 21; only 4,140 after 90 |
| It only lowers the point at which the node is short | 41,404; 40,752; 36,262 | 17; 13; 12 |

**Wrong guess.** The second row also took that part from the room in which running attempts may grow. The governor judges only after a collection, so it can overshoot, and then no room was left at all.

One run of three still missed the case's 15 s. The test is `TestAnEmptyCacheInTheHeapStopsNewWorkSoonerAndSlowsNoOther`, which needs `CGO_ENABLED=0` to see the difference.
