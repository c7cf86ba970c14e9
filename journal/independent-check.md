# Checking the promises from outside

The simulator and the audit come from the same hands as the ledger, and could share its mistakes. So
`test/promises` was written by a model that wrote none of the product. Its sequential model comes from the
design, protocol.md and ledger.proto. The ledger's code was not read; the router's was, afterwards, to
explain a result.

## Thirty minutes on five machines

Commit aec2e13. Five 2-core VMs in five racks and an 8-core generator, with TLS and keys. The VMs' speeds
vary, and their network is tunnelled. `wayfarer` asked for 2,000 effects/s with bursts, crashes, zombies and
reads (seed 825402459), and `test/promises` ran beside it for the last 23 minutes.

| fault | times |
| --- | --: |
| Power loss, dropping unsynced writes: one node, several, all five | 18, 3, 12 |
| Partitions: two-way, one-way | 18, 12 |
| Pauses of 1 to 20 s | 24 |
| Packet loss or delay; a slow disk | 7; 9 |
| Clock settings from 10 minutes behind to 25 hours ahead | 38 |
| SIGKILL; SIGTERM | 18; 18 |
| A machine destroyed and replaced | 1 |

The witness was removed before 57 of 93 starts. Counts of signals, clocks and starts include a one-minute trial.

The audit of 3,595,932 effects (1,990 a second) had 0 in every item. Two late effects at the lookup provider
were cancelled within 0.6 s. No node panicked or exited by itself. New work waited 19 ms at the median and
4.7 s at p99. One healthy attempt was fenced.

The run still exited with 1: three requests ended in a way that `wayfarer` does not allow. It shows only the
first, a bare `context deadline exceeded` from the Go SDK during a one-way partition. Every step finished. Also, when a node woke from a 20 s pause,
two others each dropped an envelope for it, of 94 and 118 MB, as past the limit.

## What the outside check found

Of 1,398,185 events on those machines, 49,351 were requests with no answer. There was no lost write, stale read,
double booking or commit by a superseded epoch. But 19 tasks were not linearizable, and one cause explains
them all: a node sends a forwarded request again when its answer is late or its leader changes, and the
client gets the answer of just one copy.

- A Claim sent once was refused as UNRESOLVED, and was granted.
- A Finish sent once was refused as UNRESOLVED, and the step was done.
- A Begin was refused as BUSY or FENCED, and took an epoch. A Release was FENCED by itself.

The protocol is safe against repeats, so none of the five promises broke. But protocol.md says that every answer
is linearizable, refusals included, and a client that sent one copy would take a refusal to mean that nothing
happened. The check still counts these, and marks them apart.

Two local runs, at be798e1 and 9b2a5f1, had 500 s of kills and pauses, with 19 emptied disks, 31 rolled-back
ones, 19 joins and 18 removals. In 427,441 events they had two such tasks, and nothing else. As a control, all
three disks were rolled back at once, which nothing can survive. The check reported 12 tasks as not
linearizable, none of them explained by a repeat.

## Where the check itself was wrong

- I guessed that a step stops being concerned with a claim once the provider answers KEPT to its cancellation.
  The documents say no such thing, and the ledger follows them. That gave 15 false alarms in the first record.
- At first a request with no answer stayed open to the end of the history. Each then doubles the search on a
  failing task: the first record from the machines took minutes and 7.8 GB. Closing each at the answer that
  proves it spent brought that to 10 s on two cores.
- That shortcut forced an unanswered ABSENT to void its claim, which gave one false alarm.

Every record was checked again after these corrections.

## Again, after the fixes

Commit 2afa1ea made a node answer `unavailable` while another copy of a write may land. The second run used
seven 2-core VMs, four to six of them members at a time, and an 8-core generator, with TLS and keys,
`--repair-after 20s` and the same traffic. A change to Raft's membership landed during it, so the same
cluster was then restarted on that commit and run again.

| | 23d430c, 880 s | 6552e6b, 180 s |
| --- | --: | --: |
| Power loss: one node, two, all | 7, 1, 5 | 2, 0, 2 |
| Partitions: two-way, one-way | 7, 4 | 1, 1 |
| Pauses of 1 to 21 s | 17 | 4 |
| Packet loss or delay; a slow disk | 2; 2 | 0; 1 |
| Clock settings, up to 25 hours off | 20 | 4 |
| SIGKILL; SIGTERM | 23; 10 | 7; 3 |
| Disks emptied; old copies put back | 2; 3 | 1; 1 |
| Joins; nodes drained and removed; destroyed and repaired away | 3; 1; 1 | 1; 1; 0 |
| Starts without the witness, of all starts | 27 of 81 | 14 of 32 |
| `wayfarer`'s seed | 962028006 | 34914899 |
| Effects audited | 1,797,665 | 344,584 |
| The audit's items, and the exit code | all 0 | all 0 |
| New work's wait: median, p99 | 43 ms, 4.8 s | 36 ms, 4.1 s |
| Healthy attempts fenced | 0 | 3 |
| Events in the outside check | 1,000,406 | 209,095 |
| Its violations | 0 | 0 |

A disk was lost only after `status` had shown that nothing waited, and each time a partition, pause or power cut
came with it or soon after. The destroyed node's replicas were whole again after 30 s. No node panicked. In each run one
exited with "address already in use", because my script started it before the killed process had gone.

The median wait was twice that of the first run. The four busiest nodes were at 88 to 100% of their cores in the
one reading that I took, tunnels included. The VMs' speeds vary, and I did not find out whether they or the code made the
difference. No request was shed, so only a doctored history has tested that rule.

A local run at 9158ea2 had 6 emptied disks, 14 old ones, 13 joins and 14 removals in 270 s, and no violation in
226,124 events.

## Tests that were changed after they failed

A second model, which wrote neither the product nor those tests, read each change.

| Change | Verdict |
| --- | --- |
| The storm (`TestAnchor11`): workers avoid machines without power, and the limit falls from 60 s to 20 | The test was wrong. With the old workers it drains in 59 to 60 s, with only their findings kept from dead machines in 28 s, and now in 3.7 to 3.9 s (five seeds). But 20 s would let recovery get five times slower, and no worker loses a batch to a dead machine any more. |
| A node that was removed and has joined again is wiped, not rolled back to its former self | Safe. Staged by hand for 100 seeds, the node refused everything, the others served, and an empty folder healed it. But no test now covers the case, and it is an old disk that needs an operator. |
| The snapshot scenario waits for compaction; a majority follows the Configs | Stricter. |
| The error of a deleted log file; the restart after healing; a newcomer's addresses | The simulator was wrong. The error is excused only on a disk that was damaged on purpose. |
| The next lost disk waits for a sync | Right, though `status` may show that nothing waits one sync earlier. |
| A replica that is brought back gets 2 s more before the last check | It passes 40 seeds without them too. They give a wrong erasure time to happen. |
| The paused MCP proxy; the TypeScript test's second port | The tests were wrong, and their assertions are unchanged. |
| A leader's gauges are polled | The gap between two leaders is real. The same values are demanded, but a gauge that flickered would now pass. |
| The three corrections above | Right. The first follows protocol.md's gate, and the other two hide no doctored history. |

The outside check had one more hole: it let a request that was shed act later, like one with no answer. It no longer does.

## A third time, after the speed work

The stream had moved to an upgraded connection, and finished steps to a shelf. The check reached little of either, so a third
model gave it the stream, tasks of 14 steps, repeats of old requests, leases of random length and `CloseTask`. Two bugs
planted in the shelf's lookups each made nodes panic under this traffic.

Four runs of 300 s followed on one cluster: seven 4-core VMs, five to seven of them members, with TLS and keys. `wayfarer` and
the check each had an 8-core VM. The first three runs had the product of ea06f10, and the last that of 6fd3c5b.

| fault | times |
| --- | --: |
| Power loss: one node, two, all | 13, 1, 8 |
| Partitions: two-way, one-way | 9, 9 |
| Pauses of 1 to 14 s; clock settings | 34; 50 |
| Packet loss or delay; a slow disk | 4; 4 |
| SIGKILL; SIGTERM, besides one of each for all nodes at once | 51; 29 |
| Disks emptied; old copies put back, two of them from before a removal | 4; 6 |
| Joins; removals; removed nodes that joined again | 2; 5; 4 |

Counts of signals, pauses and clocks include the minutes between runs.

| `wayfarer`'s seed | effects audited | the audit's items | healthy attempts fenced | new work's wait: median, p99 | events in the outside check |
| --- | --: | --- | --: | --- | --: |
| 329970474 | 976,071 | all 0 | 0 | 20 ms, 4.2 s | 676,685 |
| 1066582256 | 977,389 | all 0 | 0 | 45 ms, 5.3 s | 714,293 |
| 788886892 | 978,420 | all 0 | 0 | 24 ms, 4.9 s | 783,084 |
| 471767745 | 975,902 | all 0 | 37 | 23 ms, 4.5 s | 900,018 |

I did not find out which fault fenced the 37. No node panicked. One exited with "address already in use", because my script
started it too soon. Of the events, 1,329,120 were answers on a stream, 336,018 answers at a finished step, and 294,200 requests
with no answer.

The check first reported four tasks, and each time the fault was its own. With both corrections, all records have no violation.

- Three long tasks were undecided after 20 s. The search now skips orders that a later answer contradicts, which can hide nothing.
- One was not linearizable. A waiting cancel had been judged three times: it noted its `seq`, began once the effect was found,
  and ended as KEPT. protocol.md says so, but the model allowed two. A cancel that does not wait is still judged once.

| Changed test | Verdict |
| --- | --- |
| 5b1d284, the simulator | Stricter in all four parts: longer runs, more seeds, lost disks in several groups at once, and both two reads and 3 s for the node that returns. |
| c450d0c, the rolling restart | Stricter: five nodes are new, and the assertions are the same. Six now wait for even shares too, so moves that a new cluster of six made before the first restart would pass. |

## A fourth time, with slow nodes and overload

Commit 482616f, checked by a fourth model. Each of six runs of 300 s had a new cluster on seven 2-core VMs, four to seven of them
members, with TLS and keys, and four 8-core VMs for clients. `wayfarer` asked for 2,800 effects/s with bursts. In runs 2 to 4, two more
generators offered 102,000 a second for 12 s, about twice what was committed. Run 2 had only SIGTERM, joins, removals, slow nodes
and wrong clocks. Run 6 had one fault at a time, to find which ones fence healthy attempts.

| fault | times |
| --- | --: |
| Power loss: one node, two, all | 12, 4, 14 |
| Partitions: two-way, one-way | 19, 13 |
| Pauses of 0.2 to 14 s; clock settings, from 2 hours behind to 25 ahead | 50; 124 |
| Slow disks; 3 to 48 busy loops; packet loss, delay or a narrow link | 34; 37; 8 |
| SIGKILL; SIGTERM | 34; 36 |
| Disks emptied; old copies put back, one of them from before a removal | 7; 8 |
| Joins; removals, each while the node that the command called restarted; removed nodes that joined again | 6; 6; 4 |

| run | `wayfarer`'s first seed | effects audited | the audit's items | healthy attempts fenced | events in the outside check | its verdict |
| --- | --- | --: | --- | --: | --: | --- |
| 1 | 412766075 | 957,139 | all 0 | 0 | 501,180 | clean |
| 2 | 926963954 | 2,070,820 | all 0 | 236 | 600,338 | clean, after a correction |
| 3 | 418279206 | 2,264,137 | all 0 | 4 | 536,700 | clean |
| 4 | 687589610 | 2,202,960 | all 0 | 31 | 582,095 | **never ended** |
| 5 | 1043867957 | 999,167 | all 0 | 0 | 673,951 | **never ended** |
| 6 | 494108261 | 1,011,573 | all 0 | 7,491 | 398,295 | clean |

There was no wrong answer or lost write, and no node panicked or exited by itself. While every node was cut off from every other,
28,250 requests got no answer, one was shed, and none was served. Twice a surge's generator exited with 1, for starting trips late.

**A wrong clock puts off rechecks.** In runs 4 and 5 a leader whose clock was two hours behind voided a claim, the late call landed, and
leadership moved before the first recheck. The next leaders took the watch for hours old and skipped its early rechecks, so the
effect still stood, unknown to the ledger, three and six minutes later. providers.md says that rechecks go on by the wall clock, but not
that a stray can then wait an hour or more. One task in each run was stuck, and 22 more never got their last reads behind those two.

**Healthy attempts are fenced when their `Begin` is slow.** A lease runs from the grant, and the SDK cannot renew it until it has an answer. In runs 2 to 4 each
fenced attempt's `Begin` had taken over 5 s, during overload. A repeat of a `Begin` that was granted can be shed, and does not renew the lease.
In run 6 the same befell 31 attempts when one node's packets were lost and delayed, and 26 when they were delayed by 350 ms. None of these 328 had made a claim.
recovery.md says that neither overload nor a node's failure makes orphans, and has no exception for this. The rest of run 6's came from cutting the clients off with one node
for 8 s, which it allows. The third check's 37 may be of the first kind, but their record is gone.

A small program also held 600 attempts at a time, and served slow checks from three workers. In run 2, two of 7,378 checks were with two workers at once, both
while a node was starved of CPU and overloaded. Its 12 restarts by SIGTERM doubled none. In the other runs, with their crashes, up to 8% were doubled.

The check itself had two faults. The next section has a second model's verdict on the corrections.

- It made a FOUND effect that its provider keeps wait for a turn in a close. In protocol.md only cancellations take turns. The model now demands the commit at once.
- Once its time had run out it recorded a `Finish` with no attempt, and panicked on that. Run 4's record was checked without those 12 lines.

Not checked: a machine lost for good, a full or corrupt disk, `vouch`, tombstones, `max_checks`, and the Python and TypeScript SDKs.

## A fifth time, after those fixes

Commit b2df170, checked by a fifth model on VMs of the same sizes, two clusters at a time. Runs 2, 4 and 5 repeat the timetables and seeds above.
Runs 7 and 8 are new draws of mixed faults with a surge, but run 7 lost no disk and neither put an old one back. In run 10, five nodes' clocks swung
between right and two hours behind while 70 pauses forced elections, with no restart.

| run | `wayfarer`'s first seed | effects audited | the audit's items | healthy attempts fenced | events in the outside check | its verdict |
| --- | --- | --: | --- | --: | --: | --- |
| 2 | 926963954 | 2,142,139 | all 0 | 0 | 633,878 | clean |
| 4 | 687589610 | 2,207,156 | all 0 | 4 | 600,340 | clean |
| 5 | 1043867957 | 999,185 | all 0 | 0 | 673,695 | clean |
| 7 | 864092334 | 2,187,029 | all 0 | 0 | 577,817 | clean |
| 8 | 203244271 | 2,031,789 | all 0 | 20 | 504,463 | clean, but **a node panicked** |
| 10 | 1062079633 | 998,338 | all 0 | 0 | 403,551 | clean |

There was no wrong answer or lost write, and every task ended.

**A node panicked as it campaigned.** In run 8, 7 s after a power loss and while it was being paused again and again, a node died of Raft's "error scanning unapplied
entries". It restarted and served. From the code: Raft reads its unapplied entries before it campaigns, and the pacing of catch-up answered that read with none.

**A few healthy attempts are still fenced before their `Begin` is answered.** All 24, and 3 of the small program's in run 4, came during a surge as a leader was changing.
Their `Begin` took 7 to 21 s and ended as FENCED. Probably the repeat was shed before the leader had applied the grant, but the records do not show each sending.

I stopped at the panic, about a minute into three more runs: a ninth of mixed faults, run 10 on 482616f, and run 10 with restarts. So nothing shows
that run 10 would catch the old fault, and a restart under a wrong clock was not tried on purpose.

| Changed test | Verdict |
| --- | --- |
| 9149dd3, a kept effect in a close | Right, and as strict: the model still allows one answer, and a doctored history has the other. protocol.md's "one in doubt holds up the rest" can be read the old way. |
| 695c906, no `Finish` without an attempt | Right, and as strict. The `Begin` is still judged, and a task that stays open is still reported. |
| c7068b7, the slow node's test | The same seeds, load, limits and assertions, moved into helpers. |

## A sixth time, after the panic's fix

Commit 27b1834, checked by a sixth model in the same way. Run 8 has the timetable and seeds above. Runs 9 and 12 are mixed faults with a surge, and between
them had four old disks, an emptied one, three joins and three removals. Run 11 is run 10 with all five nodes killed every 20 s.

| run | `wayfarer`'s first seed | effects audited | the audit's items | healthy attempts fenced | events in the outside check | its verdict |
| --- | --- | --: | --- | --: | --: | --- |
| 8 | 203244271 | 1,930,837 | all 0 | **9,282** | 480,216 | clean |
| 9 | 1005181719 | 2,095,648 | all 0 | 26 | 608,734 | clean |
| 11 | 1062079633 | 998,014 | all 0 | 0 | 372,160 | clean |
| 12 | 563084627 | 2,040,370 | all 0 | 1 | 484,963 | clean, but **a stop timed out** |

There was no wrong answer, lost write or panic, and every task ended. The panic hung on timing, so one replay says little about its fix.
In run 9 a surge's generator exited with 1, for starting trips late.

**Thousands of attempts can be fenced before their `Begin` is answered.** In run 8 nearly all came within 6 s. A partition of every node from every other
had just healed, with a surge still waiting, and one node ran 12 busy loops and synced its log once in 4.5 s. The leases ran out at two other nodes,
which shed almost nothing then. Probably the answers were held up in the starved node, but the records do not show each sending. I read 5,328
of these attempts, and none had made a claim. recovery.md allows this in a failover under overload. The same timetable had fenced 20 before.

**A node exited with 1 on SIGTERM.** In run 12, during the surge and with three busy loops for the first 4 s, it did not stop within its 10 s, and said only
"context deadline exceeded". It had won an election 8 s after the signal. cli.md promises 0 unless the disk fails. It restarted and served.

## A seventh time: releases, damage, restores and clocks

A seventh model checked commits from 4a28182 to 0d726a8. VMs could be had only at the end, for [one run](#one-run-on-separate-machines), **which failed.**
The runs in this table were on one machine, over loopback, with no real power cut, slow disk, lossy link or TLS. A reboot was a SIGKILL with the witness deleted.
A wrong clock was a build whose `time.Now` adds an offset, and the same in Python. Most runs had `wayfarer` at about 1,000 effects/s with crashes
and zombies, and `test/promises`. Those for damage, restores and upgrades also had a plain JSON client that recorded each acknowledged commit and read it back.

| promise | what was done | result |
| --- | --- | --- |
| The five, with leaders that run ahead | Leaders were cut off, frozen, killed, or left alone and then deposed. Disks were wiped and rolled back. 3 and 5 nodes. | Clean |
| A record with one good copy is kept | Bits were flipped and sectors zeroed in the logs and states of all nodes, running and across reboots. Two nodes at a time lost up to 300 KB in a row. | Clean, and whole within 8 s each time |
| The same, while a peer is rebuilt | Unread damage on two nodes, and an empty disk on the third | Clean |
| `--follow` misses at most 5 s, and nothing before its time | Kills and pauses, also of the backup; then 3 nodes were restored into 5, with 7 partitions | 0.5 to 0.6 s behind. A flipped bit in it was caught, and an interrupted restore went on. |
| The hold, after a restore, `--restored` and `vouch` | Begins and old attempts were tried, nodes restarted, the missing effects imported twice, and every paid job retried | No grant while held or for a paid job, and no epoch, fence or token twice |
| No repeat or cancel while held, and no repeat later | Python workers of both releases | Held |
| The upgrade from 001f5b8 | Under the released `wayfarer`, with kills in the first 0.6 s of each start; also with a random bit flipped on each node | Nothing lost. The released generator exits with 1 if it meets `UNDONE`. |
| Erasure within its bound | 60 tombstones with `--erase-within 30s`, a node down, a restart and damage | No payload in any file, from b6ccf85 on |
| One wrong clock charges nothing twice | A node's or the worker's clock was 30 hours off, either way, through restarts. Five jobs a second lost their replies, and keys lasted 20 s. | None twice, of about 420 a run. No repeat came after 15 s, and `claims --min-age` was within 8 s of the real age. As a control, the released SDK with its clock 15 s off did charge twice. |
| Known faults of the first release | Invisible characters, a later Pebble format, bounds, typed receipts, two operators, MCP's -32602 with the official server, and the console in a browser | All mended. Not tried here: hidden resends, an operator of `*`, and two releases with different rulings. |

**One flipped bit on each of two nodes can still stop an upgrade.** If it is in the first block of a format 1 table, that node sets its whole folder
aside. With two such nodes the partitions wait for `vouch`, though the third is whole; a sample of 308 tasks was all there afterwards. With three there is no cluster. Nothing wrong is answered.

Two more faults were mended. `claims` exited with 1 on a keyless cluster where nothing waited. backup.md said that a miss never voids a claim that was open in the backup, though
a new worker's does, past the bound.

The check itself raised six false alarms in four records: it took a finish from before a reopening as proof that the reopened attempt had ended. Those
records are clean once that is corrected. It also expects epochs from 1, so records from after a hold were checked with the floor subtracted. One node died
of a SIGHUP from my shell while it was paused.

| Changed test | Verdict |
| --- | --- |
| `TestReleasedFolderWithBadKeys` and `…BadMarksIsRebuilt` | **Weaker** than demanding a repair of any block of keys: the flip avoids the first block, and for that one a discard passes. It is the fault above. |
| MCP's `parallelCalls` | It had lost two proxies contending for one step. e22d60c put that back. |
| memdisk's failed write, a third and not half | Right, but narrower: no failed write now leaves a whole frame. With half, only the test that needs a torn frame fails, and the simulator's tests pass. |
| The simulated operator's import under another step | Follows the manual. It believes the refusal without checking that the step is finished. |
| Damage to Pebble's files | Stricter in outcome, a repair in place of a discard, at fewer places in each file. |
| Damage to the log, its model and fuzzers; a folder with no log | Stricter: every bit, and only the entries that were hit may be missing. |
| The simulator's damage, `vouch` and handover; `TestVouchAsksFirst` | As strict or stricter. |
| `drift.txt` | As strict. The order had to change with the rule, and `at_odds.txt` has the other order. |
| `stepForEachGuest`, the zombie in `test/workers`, Stripe's 429, the fork, Temporal's rank, the key's deadline, the shrinking of a big task | As strict. The zombie reads its token before it stops, which is the worst case. |
| `test/promises` and the ledger's property test, for the new rules; format 1's fixtures | As strict, but the fixtures compare events and not digests, and ignore a token's last six characters. |
| Not announced: `BatchDecoder`'s test, and a TypeScript test that books once more | The decoder is gone. The booking fills a slot that a step may no longer leave empty. |

### One run on separate machines

Commit 0d726a8, on five 2-core VMs with TLS and keys, at 2,500 effects/s for 140 s (seed 51). It had partitions, pauses, power cuts and one round of damage
before the following.

**A power cut and then one bad bit can cost a node its whole folder.** At 76 s all nodes lost power. Each then had two bits flipped and a sector zeroed in its state, and a bit
flipped in its log. Parities are not synced, so the newest were empty, among them those of the small tables that hold the groups' marks. Three nodes set everything aside.
Twelve of 20 partitions did not serve again, and four of those had no replica left. A SIGKILL keeps the parities, so no run above could show this.

So the run has no clean verdict. `wayfarer`'s audit was not waited for, and of 64,993 events in the outside check, 404 tasks never ended. One task was **not linearizable**: just before that power
cut, a `Finish` was refused over a claim that the model did not know. Probably its `Claim` had no answer, and the check rules out a grant that no later answer shows. But I
gave the machines back without the record, so that is a guess.

On three more VMs, `date -s` put one clock at a time 30 hours off. None of 532 charges was made twice. A node that is 30 hours behind will not start with a certificate
that is under 6 hours old, which left one node down and later two. With one down and another's clock wrong, `claims` showed ages that were 30 hours too great, though it hid none.

## An eighth time: whole trips

An eighth model checked c25cad4, and repeated one fault run and one restore at 47c0bf8. No VMs could be started, so all of this was on one busy
machine, over loopback. **The fix for the seventh check's failure has still met no real power cut.** A trace showed each of 18 parities synced before its rename.
Three nodes also came back whole from a flipped bit in every small table and manifest, even with the manifest's parity one version old.

The seventh check's scenarios were run again, once each, except the one that empties parities by hand. Eighteen passed. The upgrade with a bad first block on two
nodes still fails, and so did this one.

**Damage near the ends of two logs can stop a partition until `vouch`.** All three nodes were killed and rebooted with damaged logs. One had lost entry 2449, which
no other held, and another had its last sector zeroed, so it could not swear that it never had that entry. The partition had no leader for the 60 s allowed, nor after a restart.
`vouch` brought it back, held. The wait is safe and meant. But recovery.md says that the word of every other voter drops such an entry, and `status` claims to wait
for that word, though all have answered. It is also more careful than it need be: the leader of that term had its log's end, and lacked the entry.

### Issue 14

A plain JSON client played short stories against a vendor of its own, recorded each request, and judged the answers and the vendor's books. Beside it ran
`test/promises`, and whole-trips.json at about 620 effects/s, on 3 or 5 nodes that were killed, paused, cut off, wiped and rolled back. Three runs had 1,575 stories and 56,228
requests, of which 3,187 went unanswered or were shed. No story failed. The audits of 210,529 effects and the outside check of 242,108 events were clean.

Twice more, 106 stories were stopped halfway, backed up, and restored into 7 partitions. They went on through the hold, a restart and the release. A build with three planted bugs failed that run on all three.

| promise | awkward cases, all clean |
| --- | --- |
| A claim is granted only while its needs stand and are final | A pending base, a disputed one, and a report that races the claim |
| An effect whose base has gone is dealt with or listed | A retry of the step that ended the base; losses two deep; a call under way; a base cancelled by hand in a hold, and its successor imported |
| A swap cancels the old effect only once the new one is final | Pending and then confirmed or failed; a crash before the commit; a base that is kept; a close of either kind meanwhile |
| One committed successor | Four steps race to swap, amend or replace one booking |
| Word of one part frees no slot, and a cancel carries the chain | A close over a disputed chain, and over an amendment in doubt |
| A report never commits, and an early one is remembered | Before the commit, out of order, across a restore, and at a tombstone |
| A group is granted whole or not at all | Three groups race for one seat; a group over its budget; a batch that succeeds in part |
| A call that hangs is listed, and can be fenced | Not listed at 45 s, and listed later |
| No cancellation goes out in a hold; a close is not settled while anything is open | Checked in the stories above |
| 10,000 dependents hold up no other task | The slowest other write in the partition took 37 ms, against 15 ms before. All were marked, also when every node was killed just after the loss. |

The guide's program prints what the guide says. One line of protocol.md is stale: UNDO_FAILED for an amended token now answers with the claim that it names, not the latest amendment.
Not tried: TLS, slow disks, lossy links, and issue 14 through the TypeScript SDK, the MCP proxy, the console or the metrics. Python's part was only the guide.

The check had faults of its own. Its vendor settled a claim between two reads that were compared across a restore; the vendor now waits, and the same seed was run again.
One scenario met ports that were taken, and seven ran twice at once in the same folders, so those eight were stopped and started afresh. In the spoiled seven, a tombstone did not
answer CLOSED, which I did not trace, and a hold answered an old `Commit` with success. That was probably a repeat, since no history there has a commit after the hold.

| Changed test | Verdict |
| --- | --- |
| The audit's allowance for swaps | **Two doctored duplicates pass.** In one, a swap's base is never cancelled, and the new booking later is. In the other, an amendment adds a night that another booking has, which no workload does yet. |
| The audit's allowance for reopened steps | It still caught a second booking, and a commit by the old epoch. |
| The simulated operator's `vouch` for an undecidable entry | Looser on paper, since a peer's loss at any earlier time now counts. A planted needless wait failed the same 5 of 8,000 seeds before and after. |
| The simulator's age of an unfounded claim | As strict. Seed 8398 still fails on the unfixed server. |
| ENDED for a cancel chore; the tours' three corrections | ENDED is matched as protocol.md says. Later answers must still show a report, and the vendor no longer confirms a deal that failed. A cancel from under an amendment now passes, but only at a sale that cannot be undone. |
| Python's lock round starts and joins | The exit code must still be 0, and a token sent twice now fails. The earlier version was never committed, so I read only this one. |
| TypeScript's labelled ending | As strict: the same three endings, and none is a failure. |
| The next release's budget edit; `Node.Pause` | The same ruling; and stricter, since a node has really stopped. |
| The console's count of green badges | Narrower only for the first count, which a stray badge outside the timeline would pass. After the cancellation the whole page must still have none. |

I ran probes for the first four rows, and only read the rest.

## A ninth check, at f474a52

A reviewer who wrote none of the code repeated part of the above on loopback, on a busy machine. Seven of eight scenarios passed. Whole trips under faults gave 45,320 events
with no violation, and leaders cut off on five nodes gave 28,643 with none; both audits were clean. The eighth scenario again met the wait for `vouch` that follows damage to the ends of all three logs.

It also found that a replacement in `TestDamageToStateAndLogOnAllNodesLosesNothing` was weaker: with the fetching of lost entries disabled, it still passed. The test's load set a
provider, which flushed the states before the kill. The provider is now set first, as that reviewer proposed and tried, and the first assertion is back.

## A tenth check: the control loop and the shards

A model that wrote none of the code ran 15 scenarios at fa89c20 (seeds 20 and 21), over loopback, on 10 cores of a machine at a load of about 180. So nothing here
measures speed. Every start of a node drew its `--shards` from 1, 3 and 8. Besides the plain build there were race builds, and a *tight* one. That has a log of 1 MiB, almost no
idle tasks, a nap before some uses of the log, shards that stall for up to 2.5 s, and writes that wait before they reach the file, so that SIGKILL loses them.

Nodes were killed singly and all at once, stopped, paused, cut off, wiped, rolled back, drained and damaged. All 15 passed: every audit was clean, the outside check
had no violation in over 220,000 events, and no race or panic was reported. As a control, a tight node that takes a write under way for done lost 7 commits and made 3 duplicates.

| promise | scenario |
| --- | --- |
| The five, and the money of whole trips | `wayfarer` and `test/promises` on 3 to 5 nodes, also with tasks of 150 to 400 agents, and with a surge of 12,000 effects/s at `--memory 256MiB` |
| A backup that follows misses nothing before its time | Taken while the log was compacted all the time, and restored into 7 partitions |
| `--restored` holds every partition; erasure leaves no payload; a node that mends its folder needs no peer's word | One scenario each |
| An observer always calls, waits for nothing, and is never checked, cancelled or handed to a protected worker. Each of its calls gets a verdict. | Python and TypeScript workers of both kinds shared 502 tasks, in 2,792 attempts, while nodes and protected workers failed |
| A claim has its caller's trace id | The same, from Python |
| An adapter books and charges once | The demos for the OpenAI Agents SDK, Pydantic AI, LangGraph and Temporal, while nodes failed |
| SIGTERM ends a node with 0 | Within 4.5 s, which allows for the machine; the manual says 3 |

**A node did not keep within `--memory`.** With 512 MiB and 65,000 live attempts, all three nodes shed new tasks at 375 MiB, as they should. Each attempt then committed its
effect and claimed a second, which is never shed. The heap doubled, to about 510 MiB, and anonymous memory reached 580 MiB with no fault, and 667 MiB while other nodes were rebuilt.
With 256 MiB it reached 274. Nothing wrong was answered, but a container of that size would kill every node at about the same time.

Reading the loops, the lanes, the shared log and the loader showed no race, deadlock or lost call. One wake-up is late: a follower's read of a task starts only in its shard's next pass,
up to 10 ms later on an idle node.

The check had faults of its own. Its scenarios first ran side by side at the same addresses, each with its own loopback, so they shared witnesses, and nodes waited for their peers' word when they need not have.
Those runs, from 092801f on, had no wrong answer either, but the ones above were made again on separate ports. It also first took `ListEffects` for a list of what stands. Three runs ended when the machine's disk
filled up, among them the only one of `vouch`, whose audit was clean.

Not tried: real power cuts, TLS, slow disks, lossy links, wrong clocks, the upgrade, the MCP proxy, the Vercel adapter, and Go's observe-only mode.

| Changed test | Verdict |
| --- | --- |
| The simulator's lease check, by loop | As strict. A lease lives on one loop, so only that loop's stalls can excuse or shorten it. Both planted lease bugs are caught, by seed 5. |
| Its restore check (seed 2221024) | The test was wrong. Only calls that reach a node after the restore are skipped, and the restore's own audit is unchanged. |
| Its operator, who settles a voided claim | Follows the manual, and demands that the effect is then on record. But it believes the refusal, and no seed showed the cause. |
| `overload_test.go` | A test was added, and the others are unchanged. |
| `SetTask` with version 0, in `test/promises` | As strict. A node that accepts any such request fails it, and so does one that applies the first settings again. |
| The same, in the ledger's property test | **Weaker:** it passes the first of those nodes. `TestScenarios` fails it. |
| The fixture's frozen lanes | Right. Only the state's lane need stand still, and the check that each log is ahead of its state is unchanged. |
| The test that pinned seed 2166486 | It had come to pass without its fix. It is rightly gone, since a replica no longer keeps a copy of its placement. |
| Late reads, only in random seeds | The scripted scenes are as they were before that fault was added. |
| The planted bugs that moved | The same meanings; five were run, and caught. The one for an unknown level now needs two edits. |
| `TestShardsShareOneRun` | Looser: above 0 ms, in place of 100. No node is really killed there, and a new test of the probes is exact. |
| Admission's backlog of large writes; the spread of a client's pauses | The first follows the new pace, and has both bounds. The second is now tested on the function, and not through the client. |
| The released Python driver's abort; Python's fenced signal; the SDKs' advice; the adapters' turns | As strict, or they follow an announced change. TypeScript's advice now quotes requests to the model. |

I ran probes for the lease check, both `SetTask` rows, the pinned seed and the planted bugs, and only read the rest.

## An eleventh check: suspicion, overruns and the store's readers

A reviewer who wrote none of the code ran 25 scenarios at 5adcb40, once each, over loopback on a busy machine. They were the 15 above (seeds 40 and 41) and the ten below.
There was no wrong answer or lost write: every audit was clean, and the outside check had no violation in 740,000 events. Two runs failed on memory.

| promise | scenario | result |
| --- | --- | --- |
| Replacing a suspect breaks none of the five | Twice, under steady load, a node froze or stuttered five times, 17 s apart. Commits made meanwhile were read at the frozen node. | 14 suspicions; none of 148 reads was stale |
| The same, however wrong the guess | A tight build that suspects after 30 ms whatever the history, on three nodes and on five | 158 suspicions; none of 448 reads was stale |
| Early saves and kept iterators change no answer | That build also saves early from 64 facts on, and naps in lookups. Wide tasks, with kills, pauses and damaged disks. | Clean |
| A lease overruns by 30 s at most, and not while a request waits | A build whose leases always take the leader for overloaded | A waiting `Begin` won in 0.18 s; a lease left alone was fenced when tried at 34 s |
| Certificates reload, and a wrong key is refused | The manual's change of authority under load, with a restart after each step | Clean |
| After `vouch`, nothing is granted until the release | Two old disks of three | Clean |
| A node keeps within `--memory` | Full nodes, with restarts at 256 MiB, and with kills and emptied disks at 512 | **Missed:** 260 and 560 MiB, down from 274 and 667. The slowest wait was 110 s. |

Reading the iterators, the early save, the kept chunks and pages, and the overrun showed no wrong answer. The storage tests fail if an outdated iterator is kept.
Not tried: how soon a leader is replaced, misaddressed envelopes, slow or lossy links, and real power cuts. Admission's windows and the SDKs' silent connections and
shared renewals had no scenario of their own.

| Changed test | Verdict |
| --- | --- |
| The weak candidate | The first half had to follow the new stagger, and is exact. **The second half is weaker:** a timer that interrupts an election failed the old test and passes this one, whose last turn is never due at once. Demanding the 200 to 400 ms catches it again. |
| Admission's large payloads | The old row was right for the old design, but pacing leaves leaders idle on purpose. The new one fails with no pacing and at half the rate, and the bystanders' 50 ms stands. It follows the constant, so it does not pin the rate itself. |
| The simulator's lease check | Unchanged by the overrun. It forbids an early expiry, and a lease left at the end. The bound of 30 s is tested in `partition`. |
| The planted bug about levels | The same meaning, since the check is now in two places. Seed 1270 catches it. The two new bugs of the shards are caught by seeds 1 and 179. |
| Late reads, only in random seeds | No scene is looser than at the last check. Random seeds have gained a fault. |
| The partition's charged store; admission's leftovers; memory's budget | Stricter: scans are charged too, costs must return to 0, and four counts of cores are tried. |
| Python's patience; the ledger's replay; the fake nodes and hosts | The assertions are unchanged. |

I ran probes for the weak candidate, the large payloads and the planted bugs, and only read the rest.
