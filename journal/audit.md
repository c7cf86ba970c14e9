# The audit, and keeping the generator out of its own figures

## The problem

A ten-minute run at 60,000 effects/s makes 40 million effects in 8 million tasks, and some tasks hold hundreds of
thousands. The audit has to stay strict at that size, and must not believe the ledger.

## Linearizability without a search

I did not try porcupine on whole runs: its state would be the task's whole list. The list only grows, which gives a
shortcut. The longest read fixes the order of the writes, each read sits between two of them, and what is left is to
give each write a moment inside its window. Taking the earliest each time is enough, so the check is linear. A read is
compared with the longest list when it arrives, and only its length and times are kept.

The test compares the verdicts with porcupine's on random histories of up to 12 requests, with unknown outcomes,
cancellations and spoiled reads. They agreed on all of 500,000; the suite runs 5,000.

## When to judge a task

| option | why not |
| --- | --- |
| Keep every event until the end | About 250 bytes an effect when packed (an estimate), so 10 GB, on top of the providers' records. |
| Read each task when it ends, judge it and forget it | It adds 12,000 reads/s that the workload never asked for, and misses a write that a later fault loses. |
| Seal it (chosen) | |

Most ended tasks are dull: each claim was booked once and its commit acknowledged with a place. That allows exactly one
list. The audit judges the task as if that list had been read, keeps its hash, and holds every later read to it,
including one last read of every task after all faults. Anything a provider does for a sealed task is a violation.
Tasks with a crash, a cancellation or an unknown outcome stay whole. The planted violations run with sealing and
without, and must get the same verdict.

The live heap grew from 110 to 418 MB over 185 s of `throughput.json` at 18,000 effects/s on three real nodes: 95 bytes
an effect, providers included. That points to 3.8 GB at 40 million; I have not run that many. Recording, judging and
sealing a trip of five effects takes 17 µs. The last reads of 708,000 tasks took about 25 s.

The end-to-end check that the audit can fail is a workload that rolls back all three disks at once. It reports lost
commits and reads that are not linearizable.

## What I got wrong

- The first rule for fenced commits would have flagged a commit that landed in time, was given up, and was repeated after
  the epoch was superseded. The protocol says that the repeat succeeds. I found it on reading the SDK.
- The first run with shared tasks reported 209 lost commits. The generator had given all shared tasks one name; the
  story showed it, since one token turned up in three tasks.
- Under overload, eleven fenced zombies were reported as protocol errors, because their last request timed out before it
  could say "fenced". The stub now also asks why the attempt's context ended.

## The lookup bound

A workload lets the ledger know the highest call time, delay and lag. I add the lease, since an attempt that has been
fenced may believe in its lease for that long and send. On `zombies.json` that is 12 s, and there were no late effects.
With 3 s, below the provider's own 4 s delay, there were 185 late effects, all cancelled, and 4 real duplicates; the two
whose stories I read came from delayed calls of healthy attempts.

## Garbage collection looked like ledger wait

With 200,000 live attempts against a stand-in server that answers at once, p99 ledger wait was 243 ms and trips started
189 ms late at p99. Each collection marked for 280 ms on 10 cores, mostly in assists, while the program allocated almost
nothing: in effect it was stopped, every 6 s.

| change | p99 lateness |
| --- | --- |
| `wayfarer-peak.json` at scale 5, `GOGC` 200 | 189 ms |
| a shorter workload with as many attempts | 274 ms |
| the same with stack shrinking off, my first guess | 250 ms |
| `wayfarer-peak.json` again: no goroutine while thinking, and room for garbage of 24 times the scannable heap | 0.4 ms |

I made the last two changes together. They took the memory from 4.8 to 9.5 GiB. The stall is still there (395 ms in the
last collection that I traced), but comes at most about once in 35 s at that load, and the 20 s measured may have held none.
Ledger wait stayed at 106 ms until the stand-in stopped applying requests on its stream's goroutine; it was then 4 ms.
At 102,000 effects/s the stand-in's four cores were full and the generator used 7.1 of its ten, so I have no clean wait
figure at that rate, only that arrivals were on time.

## Which second a wait belongs to

A step lasts 6.7 s, so placing its effects at the time it was due would hide a failover from the window after the event,
and placing them at its end would drop the ones that never end. An effect counts at its longest request. For a frozen node
at 2,000 effects/s, the report gave a p99 of 129.0 ms for the next 30 s, and a separate script over the history 128.7 ms.

## Holds, captures, refunds and entries

The ledger now says how much money has moved, so a wrong sum is a new way to be wrong. `wrong_entries` adds up each task's entries by
provider, paid and held, and compares them with that provider's own books. It uses none of the ledger's totals.

| option | why not, or what it gave |
| --- | --- |
| Make every paying trip hold and capture | One more effect for each trip, so no figure would be comparable with 0.6.0's. |
| `hold` and `refund` as chances that default to 0 | Chosen. The older workloads make the same calls, and those that pay have their entries audited too. |

A refund is asked for by two steps under one key, so a second one shows as a duplicate. `stated-money.json --scale 0.25 --random-faults 5s`
made 36,010 effects, with 2,587 holds, 2,559 captures and 1,622 refunds, and its audit was clean. To see that the item can fail,
`test/plantedtrips` enters an amendment with its whole total: 415 wrong entries in 1,763 paid trips, against none in 1,776 without the bug.
