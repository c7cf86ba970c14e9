# Checking level 2 and the new engine from outside

A model that wrote none of the product read every change to a fault test since d979f05, and then ran `test/promises` and `wayfarer`
on separate machines while the request path was being rewritten. [The earlier checks](independent-check.md) describe the method.
Builds are numbered 1 to 13, in the order of their runs. Their commits are no longer in the history, which has their work as one commit, 4eab22e2.

## Tests that were changed

| Change | Verdict |
| --- | --- |
| The simulator's agents reopen unfinished steps and follow STALE; its model, audits and vendor know the rules | They follow protocol.md, and the audit of loose ends is new. One exemption is wider than the rule: no amended charge need be mended by the step that unfounded it, even if it was amended before that. `test/model` predicts that `Finish` exactly. |
| Its age check counts from the judging (seed 10000229) | The test was wrong. The tolerance is the same, both ways. |
| Its test that a change of `batch_size` reaches the neighbours first | That behaviour is gone, and the old test fails. The new ones are stricter about the three settings that decide what is safe. |
| Its audit of added bookings (seed 74027867) | The test was wrong: it counted an amendment that had failed. Only that demand is gone. |
| Its test of claims while memory is full; a deaf neighbour; the stream's quiet time and writers | They follow the new mechanisms. |
| Admission's tests, now the scheduler's | The limits are the same, but the rows for reads and the 10 ms bound on the leaders' queue are gone. **One is weaker:** beside a stuck partition, the first second is no longer measured. It passes with that second too. |
| The roll from d979f05, whose agents were patched after it failed | **Weaker:** it no longer shows that an unchanged program survives, and one does not. Unpatched, it failed three times of three, with 2, 3 and 3 steps unfinished in about 4,400 trips. On the VMs it was 29 in 400,643 effects. Every other item of the audit was 0. The changelog has the upgrade step. |
| The two skipped scenarios of that release | Both refusals are announced, and today's copies demand the new answers. |
| The ledger's property test, pinned to level 1 | **Weaker.** At level 2 `test/model` takes its place, with no closes. Only transcripts, the simulator and `test/promises` check those. |
| The ledger's limits on allocated bytes | Raised to get a pass, from 68 to 76 MB and from 80 to 89. They are now 28 and 47.5. |
| `wayfarer` and the tours try again after any STALE or UNDONE | **Weaker:** a refusal for no cause would have passed. The tours now demand a cause. |
| Python's trip worker | As strict: it demands that a STALE names only ended effects. |
| TypeScript's crashes, the conformance scenarios, `test/mcp`, the fixtures, `TestManyOverlaps` | As strict. The fixtures ignore only fields that are new, and the level. |

I ran probes for the neighbours, the roll, the bytes and the stuck partition, and only read the rest.

## A model that was taken from the code

The outside model had learned level 2 partly from the ledger, and so shared a mistake. If a step cancels an effect and books two in its place,
both looked at only one of the two. They chose differently, which is how it showed. With that one CANCELLING, the ledger let another step's cancel of
the original succeed, though the second booking stood. No money went wrong, since that step's claims are refused afterwards. The model now asks whether
any successor stays, as protocol.md does. The ledger was fixed, and `successors.txt` has the case.

## Where the check itself was wrong

- My new check of losses gave 49 false alarms at first. A charge that fails is not listed once its booking has gone too, and a DUPLICATE counts as gone.
- Four long tasks were undecided. All were linearizable. Each time the search had made an early choice that only an answer some 400 later contradicted:
  which of two first `Begin`s came first, which attempt a lease belonged to, and whether an unanswered `Mark` or `Fail` had landed. The limit of 20 s is unchanged,
  but a task that reaches it is searched again with its steps in another order. Only an order that is found counts as a pass.
  The fourth needed a lease to end after a waiting cancel had arrived. I found its order by hand, so the search can still run out on such a task.
  No second reviewer has read these changes.

## The runs

Five 2-core VMs with TLS and keys, and two for the clients. The VMs' speeds vary, and their network is tunnelled. Each run had a new cluster, fresh seeds, and
100 to 180 s of faults: power cuts of one node and of all, and partitions of both kinds. Each start drew 1 to 3 shards.

- *Mixed* is about 3,600 effects/s of whole trips, hot tasks, wide tasks and large payloads, with bursts. It adds SIGKILL, SIGTERM and pauses. From build 8 on a disk is emptied too.
- *Race* is that at an eighth to a fifth of the rate, on nodes with the race detector and poisoned pools, with no disk emptied.
- *Surge* offers three nodes 40,000 effects/s for 12 s, twice. They carry about 15,000. The first run offered 60,000.

| build | run | effects audited | events in the outside check | slowest return to service |
| --- | --- | --: | --: | --: |
| 1 | mixed | 644,955 | 324,931 | 3.4 s |
| 2 | surge | 1,022,803 | 219,620 | 9.0 s |
| 2 | race | 68,886 | 128,187 | 20 s |
| 3 | race | 84,954 | 115,778 | 15 s |
| 4 | surge | 1,116,701 | 204,494 | 10.3 s |
| 5 | mixed, at `--memory 512MiB`, with slow disks | 645,793 | 314,190 | 3.8 s |
| 6 | surge | 1,118,473 | 232,941 | 19.7 s |
| 7 | race | 76,716 | 66,861 | 30 s |
| 8 | mixed | 590,242 | 379,341 | 8.0 s |
| 9 | surge | 1,043,191 | 177,986 | 13.5 s |
| 9 | mixed | 675,924 | 389,635 | 9.3 s |
| 10 | mixed | 643,675 | 307,350 | 10.7 s |
| 10 | surge | 954,219 | 162,941 | 17.5 s |
| 10 | race | 65,384 | 60,938 | 31 s |
| 11 | mixed | 507,435 | 266,607 | 7.1 s |
| 11 | surge | 833,545 | 142,164 | 21.5 s |

Every audit had 0 in every item. No race was reported, and no node panicked or exited by itself. The outside check found only what is described above.
The race run at build 2 had 16 alarms from the first check of losses, and was not checked again. Three surges' generators exited with 1, for starting trips late.

**After a power cut of all nodes at overload, service can take over 15 s to return.** The column is the time from a process's start until `status` at that node
showed every partition serving. Saving tasks once made it longer, since more of the log is folded again. Lowering that bound from 32 to 4 MiB did not bring it
under 15 s. After the power cut of one node it was about 1 s in the surges.

## Fresh seeds of the simulator

| build | seeds | failed |
| --- | --- | --- |
| 9 | 100,000 from 73000000 | Two replicas stopped for good after a snapshot, which build 10 mends. Two links were flooded by calls that kept coming back, which a later change mends. In 73073716 the level rose on the word of a node's old process. |
| 10 | 100,100 from 74000000 | One more flood, and the audit's own fault above. |
| 11 | 30,000, in runs from 76000000, 76100000 and so on to 76600000 | Two. In 76604078 a committed entry is replaced. The trace has a `vouch` while a node's old process ran, and that process's return; I did not establish the cause. In 76602849 two replicas have different damaged records of one task, the third is behind, and the task stays unavailable. |
| With those three mended; see [old processes](old-processes.md) and [repair](repair.md) | 100,800, in runs from 81000000 to 82500000 | Two older faults, both mended. In 81604263 a new leader's first entry was a hold, which fenced by the rules of level 0. In 81605034 a follower applied an old change of members after Raft had taken a snapshot's, and panicked. |

## After the request path was rebuilt

Another model that wrote none of the product repeated the check after calls stayed encoded in reused memory, the log was written directly,
followers relayed calls, and Python and TypeScript got their new connection.

### Tests that were changed since the check above

| Change | Verdict |
| --- | --- |
| Rule 1 in both models, with no limit of 32; the other cases in `test/model` | They follow protocol.md, and still predict one answer. `test/model` now closes its trips. |
| The outside model of dry claims | It was wrong: a dry run's cancel is a change. It raised two false alarms in the first surge below, and both records pass now. |
| The ledger's property test, now also at level 2 | It accepted a refusal that named no claim. Mended. |
| The test of streams that are cut at random | Its limit had tripled with the new budget. Mended. |
| The large `Settle` waits between its tries | There are still five, so a request that deposes each leader still fails it. One stall of up to 10 s between tries now passes. |
| Storage's crash tests skip identical disks; the flipped bits; the tours' audit; the simulator's encoded calls and cut links | As strict or stricter. |
| `Serve` of a provider that is not set; a person's cancel of a FOUND claim; the rows of suspicion; the console | The behaviour changed on purpose, and the tests demand the new one. |
| The SDKs' tests of links | As strict. One went with the HTTP/2 code that it tested. |
| The released SDKs' harness and driver | They were wrong. No scenario or limit changed. |

### Method

Each run had `wayfarer`, `test/promises`, and two Python and two TypeScript workers on shared tasks. Those workers abandon a fifth of their steps and use payloads of up to 80 KB.
Their results and the ledger's lists were compared with a provider's books, byte for byte. *Mixed* now also has payloads on both sides of 16 KiB, where calls stop staying encoded.

The checks can still fail. With a stale leader's read planted, the audit and `test/promises` each found four violations, and none without it. Doctored books failed the workers' check.
Five runs of a minute on one machine, with poisoned pools or the race detector, were clean. They had kills, pauses, cut links, resets and a killed relay.

On 2-core VMs with TLS, each run had 150 s of one of two schedules. A power cut also cleared the witness.

- *A:* a power cut of one node, a pause, a cut link whose relay is killed, a partition, a one-way cut, a power cut of all, 10% loss, and a slow disk.
- *B:* clocks that jump by +2 h and -20 min, stutters, resets, both power cuts, SIGTERM, a cut link with a lossy relay, slow disks everywhere with a pause, and an emptied disk.

*Unary* adds a small generator with `--transport proto`. Its redials after a restart are a storm of handshakes. The VMs' speeds differ by up to a factor of two.

| build | schedule | nodes and load | effects audited | events | service after the cut of all |
| --- | --- | --- | --: | --: | --: |
| 12 | A, B | 5, mixed | 682,413 and 685,205 | 184,877 and 185,167 | 8.2 and 7.3 s |
| 12 | A, B | 3, surge | 1,460,221 and 1,463,810 | 197,733 and 231,138 | 8.7 and 5.3 s |
| 12 | A, B | 3, race | 65,851 and 56,772 | 17,683 and 19,267 | 29 and 17 s |
| 12 | A | 3, poisoned, 768 MiB, unary | 350,320 | 59,075 | 33 s |
| 12 | B | The same: **an outage** | 237,610 | 71,752 | 16 s |
| 12 | B | The same again, and three plain clusters at 768 MiB | 1,959,732 | 397,782 | 5.3 to 13.5 s |
| 12 | B | 3, poisoned, 512 MiB, unary: **an outage** | 255,207 | 75,925 | 20 s |
| 13 | B | The same: **an outage** | 417,947 | 47,108 | 10.5 s |
| 13 | B | 3, poisoned, 768 MiB, unary | 349,979 | 77,691 | 11.7 s |
| 13 | A, B | 5, mixed | 692,610 and 688,656 | 166,387 and 168,441 | 9.4 and 7.2 s |
| 13 | B | 5, 512 MiB, unary | 670,278 | 113,290 | 9.9 s |
| 13 | B | 3, 1 GiB, unary | 545,381 | 106,243 | 8.0 s |
| 13 | B | 3, 6 GiB, unary, offered more than they carry | 323,679 | 52,365 | **54 s** |
| 13 | A | Those three, with no unary calls | 596,809 | 91,122 | 11.1 s |
| 13 | A | 3, surge | 1,466,438 | 248,379 | 7.9 s |
| 13 | A | 3, race | 63,930 | 18,027 | 33 s |

But for the three outages, every audit had 0 in every item and the workers' check was clean. Twice the unary generator ran out of ports and gave no audit.
No race was reported and no node panicked. A single node served within 3 s of its start after a power cut, and within 5 s after a kill. With an emptied disk it took up to 35 s in saturated clusters.

Six tasks were undecided, and all are linearizable. One passed by itself. For the others, a throwaway search delayed random calls within their own times until it found an order.

### An outage at saturation with little memory, not mended

Three saturated nodes lose a disk. One survivor's live heap passes the collector's limit, its loops fall up to 32 s behind, and no partition has a majority.
The first time, a restart of that node ended it, after 165 s. At 512 MiB a restart did not, and service returned only when the clients stopped.

My first guess, from stacks alone, was the inbox, which counted envelopes and not bytes. Build 13 bounds it, and the outage came again.
A heap profile then showed that peers' frames were 64 of 505 MB, and that about 160 MB belonged to `Renew`. A renewal is charged its encoded size, but holds its decoded attempts
and a call for each partition, and it is the last to be refused. A throwaway build charged 256 bytes more for each attempt and 1 KiB for each partition.
In one run its nodes stayed under 550 MiB where they had reached 800. It served almost nothing for about a minute, recovered by itself, and audited clean.

Those three audits failed, with tens of thousands of unfinished steps, and with them strays, wrong money and duplicates. The three duplicates that the first one printed were swaps,
and the one that I read whole was still waiting for its base's cancel. One audit had 3 `lost`. In the one that I read, a provider's report of failure got through only after the final read.
I did not examine the rest. No audit found a fenced commit or a nonlinearizable read, and `test/promises` found only tasks that never ended.

### Fresh seeds

Of 300,240 seeds at build 12, in runs from 91000000 to 92710000, ten fail. No later commit changes what the simulator runs. None is mended.

- Eight flood a link: 91000644, 91414274, 91518952, 91912443, 92320515, 92515129, 92516046 and 92713425. In the first, a leader that is probing a follower sends the same large append again
  about as often as it hears a heartbeat's answer. Six more show the same repeated appends. I did not classify 92320515.
- In 92416344 and 92519857 the level rises before every member knows it. Both upgrade a replaced node's old process, so they may be the limit that recovery.md states. I did not establish that.

Not tried on the VMs: old or damaged disks, joins and removals, upgrades and backups. Their power cuts keep direct writes whether or not they were synced, so they cannot show that the log's `O_DSYNC` is needed or works.
