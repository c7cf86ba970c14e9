# Fresh work after a surge

## The problem

A model tester offered three nodes of one core three times their capacity for 15 s. On 0.8.0, new work's p99 was 33 s, and over 100 ms until 40 s after the surge.
Its guess was that shed tasks' later steps outrank new tasks. There were three causes, and each showed only once the one before had gone.

The runs below are single ones of that tester's `overload.py`, on a host that other builds shared. Its calm p99 was 25 to 55 ms, and its capacity about 11,000 effects a second.

| Cause | Change | Steps a second, 20 to 60 s after the surge (fresh: 2,000) | Fresh p99 then |
| --- | --- | --: | --: |
| Shed tasks shared the retries' pace, whose floor of 1,500 a second for each shard is more than its whole capacity for tasks of five steps. | A pace of their own | 9,000 | 3 to 60 s, until 45 s after |
| The workers were saturated first. The backlog stood in the SDK's turnstile, first come, first served, and reached the ledger as fresh work. | A job that has waited steps aside, and its Begin says `backlog` | 3,500 | 70 to 190 ms |
| The whole backlog then poured through to be shed, at 29,000 refusals a second, for 10 s. | At most 256 of a process's backlog await an answer | 5,000 | 25 to 100 ms |

## The pace

A task brings its later steps along over seconds, so a pace that grows by 3% every 10 ms has let in far too many before any delay shows. It now has a ceiling, which starts at the rate
at which tasks began while the shard was full, and moves by 5% a second. In the scheduler's model, with tasks of 40 writes in 3 s:

| Pace of shed tasks | Four fresh writes, from 5 s after the surge |
| --- | --: |
| The retries' | 4.5 s |
| Their own, with a floor of one task for 64 writes | 9.6 s |
| With a floor of a sixteenth of the full rate | 27 ms, with the shard 95% used |

The floor by writes was meant to end a backlog on a disk that always looks delayed. For long tasks it was 62% of the capacity, so the shard never caught up.
In an overload the floor is a third. With a quarter or less, one task of a closed loop was shed 15 times where the mean was 9.

Shed tasks used to come back within 5 s, however many they were. They now get times from a [waitlist](provider-outage.md#the-design), over up to 30 s.
The ledger knew a shed task by its name, so one shed step of a shared task would have sent all its fresh steps to the back. It now goes by the step too.

The Python and TypeScript SDKs let fresh jobs go first, but do not bound the answers that their backlog awaits. One such process cannot flood a node.

## The generator

It collects its garbage itself, and had made no room for a burst's. A collection amid 100,000 sleeping attempts took 14 s, and counted as the ledger's wait. It now counts bursts in.
It also touched its memory before connecting, which takes 0.7 s a GiB on a new virtual machine, and so missed its start three times. That now goes on beside the warm-up.

## Results

**The script still exits with 1.** It wants no second over 100 ms from 10 s after the surge on. These are all the runs with the last design, and every audit was clean.

| Calm p99, ms | Commits a second in the surge | First second under 100 ms | p99 of a typical second afterwards | Seconds over 100 ms, from 10 s on |
| --: | --: | --: | --: | --- |
| 14 to 70 | 10,600 to 13,100 | 7 s after it | 45 | 123, 105, 102 |
| 27 to 160 | 6,600 to 7,200 | 8 s | 60 | Eight, up to 438 |
| 22 | 10,900 to 13,100 | 7 s | 40 | 116, 118 |
| 12 | 13,600 to 14,000 | 6 s | 45 | 104 |

So fresh work no longer waits behind the backlog, but it is at about twice to four times its calm p99, and from 6 to 8 s after the surge. The aim is twice, from 5 s.

Three later runs on a quiet machine agreed. Each was under 100 ms from 6 or 7 s after the surge, and then had one second of 103, 105 or 109 ms. Each of those fell in a collection, which all three nodes make at about the same moment.
Three more, after the heap was allowed to grow further, ran on a host that withheld up to four cores. Their worst seconds were 152, 166 and 479 ms, and say nothing about that change.

The backlog is also slow: it took 1,400 to 2,500 of about 9,000 spare effects a second, and its last steps waited 96 s. On one core some write is nearly always 5 ms late, which by the code keeps the pace near its floor. That was not measured.

| What is left | Evidence |
| --- | --- |
| A node of one core collects its garbage | Most seconds over 100 ms came with a collection at one or more nodes. |
| Trips that began late in the surge go on | They have up to seven steps, each stretched by the wait. That is the first 6 s. |
| The pace sees only the ledger's delay | At 6,000 steps a second a Commit took about 3 ms at the nodes, while fresh work's p99 was 50 to 100 ms. The generator's three cores are the likely rest. |

A cluster of thirty past its limit was not run.
