# FC8: Running attempts wait long on a full node of 256 MiB

Status: fixed. The case is timed, so a starved host can still miss it.

An independent review (a model) found it in d979f05. A quarter of the claims still waited after 15 s, and a turn could take 150 s to come. It was narrowed in [encoded-calls.md](../encoded-calls.md).
In `go run ./bench/stalls full` every attempt finishes, within the memory, but that case allows 15 s.

A small node now stops taking attempts sooner: it is short once fewer than 88 MiB of its heap are free. These runs had three nodes and the load on four cores of a busy host, whose speed varied by a factor of two.

| Build | Attempts let in | Finished in, s |
| --- | --: | --- |
| With cgo, before | 54,000 | 25 |
| With cgo, after | 37,000 to 38,000 | 12 to 16 |
| Without cgo, as released, after | 53,000 to 61,000 | 23 to 47 |

Without cgo the store's cache lies in the heap. It is empty while attempts are let in, and then takes the room that their claims need. Four checkpoints a second while memory is short gave 25 and 33 s against 31 and 47, which is within the noise.

**First fix.** The store tells the governor how full its cache is, and the node is short sooner by the part that is not filled yet. These runs took turns, without cgo, on four cores of a host with a load of 80 to 90.

| Build | Attempts let in | Finished in, s |
| --- | --- | --- |
| Before | 53,047; 61,905; 59,805 | 22; 46; 40 |
| The unfilled part counted as in use | 39,630; 55,190 | 21; only 4,140 after 90 |
| It only lowers the point at which the node is short | 41,404; 40,752; 36,262 | 17; 13; 12 |

**Wrong guess.** The second row also took that part from the room in which running attempts may grow. The governor judges only after a collection, so it can overshoot, and then no room was left at all.

One run of three still missed the case's 15 s. The test is `TestAnEmptyCacheInTheHeapStopsNewWorkSoonerAndSlowsNoOther`, which needs `CGO_ENABLED=0` to see the difference.

**Second fix.** The nodes were half idle while they drained. The room for claims set the pace, and a finished task held its 5 KB for another second, until a checkpoint had saved it.
The count of attempts also swung, since the heap could double between two collections, and leaders shed only some 200 ms after one. Each row includes those above it. The host's load was 40 to 80.

| Build | Attempts let in, thousands | Finished in, s |
| --- | --- | --- |
| Before | 45 | 17.7 |
| The governor collects when the heap's trend says that the node is short | 34, 39, 46 | 11.8, 13.9, 20.0 |
| A short node does not wait 500 ms before it saves an idle task | 45, 49, 48, 51 | 15.5, 17.5, 15.6, 20.9 |
| It checkpoints eight times as often, and followers' buffers come in five more sizes | 40, 47, 51, 37, 48 | 11.0, 13.6, 16.3, 11.3, 14.0 |
| It is short sooner by 200 ms of its growth, and assumes growth at its start | 34, 42, 32, 40 | 9.7, 11.7, 7.1, 10.9 |

Tests: `TestOnlyAGrowingHeapIsCollectedWhereItWouldBeShort`, `TestAHeapThatGrowsFastIsShortSooner` and `TestAnIdleTaskIsSavedAtOnceOnlyWhileMemoryIsShort`.

On 0.8.0, one run with `-pin=false` on three cores let in 37,433 attempts, which finished in 10.4 s. Another, without cgo, let in 34,806, which took 10.0 s. CI runs it in `.ci/timed`, and only reports a miss.
