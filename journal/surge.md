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

## A node of one core

Such a node is 88% busy at 2,000 effects a second, and 93% at 4,500, since its rounds are as short as its time allows. So a collection or a backlog finds no slack. On the rig's disks it also writes its log on the lane's thread, which competes with the shard.

Settings took turns every 3 s under a steady load, on a quiet machine. Figures are medians of six runs of a second's p50 and p99, in ms. The commit is "Try settings for nodes of one core, by turns within a run".

| Setting | 2,000 a second | 4,500 a second |
| --- | --- | --- |
| As it is | 8.4; 15 | 16.3; 33 |
| A: the kernel always makes the log's writes | 8.3; 15 | 16.0; 35 |
| B: longer rounds, which free a tenth of the core | 10.7; 18 | 16.4; 33 |
| C: the shard never gives its sockets away | 8.4; 16 | 14.0; 26 |
| A, B and C | 10.7; 18 | 14.8; 28 |
| A and C, with no spare processor | 8.6; 15 | 14.0; 29 |

Only C gains. But after a surge of 10 s, the worst later second was 154 to 175 ms with A, B and C, against 102 to 116 without, in three runs each. More of the backlog got in, probably because calls that wait in a socket do not count as delayed. So none was kept.

Those runs also correct a guess above. The pace was not near its floor: the backlog took 2,000 to 3,000 effects a second, and fresh work's p99 was about 50 ms against 15. Nearly every later second over 80 ms had a collection.

I then tried a pace that backs off by a quarter or a half at each delay, in place of a tenth ("Try paces for checks and for a surge's backlog"). In the model, four fresh writes took 17 and 15 ms beside a backlog,
but the test of fairness in a lasting overload failed, so the trial used it only outside one. On real nodes the host withheld 5% to 25% of the CPU in every run, and no difference showed. It was not kept.

It would also worsen the opposite fault. On a slow host some write is always late, and the backlog gets only its floor. In two runs of the fleet, the generator's own cores were full, so its jobs stepped aside.
They then waited for 45 s and for over 2 minutes, at nodes that used 1.3 of their 2 cores. A better signal would be how much the backlog adds to the delay, and not the delay itself.
