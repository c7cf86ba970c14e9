# Measuring stalls

## The problem

One wide task, a burst of reads or a noisy tenant could hold up every other task for seconds. Each case had been seen once, by
hand. Nobody could tell whether a change to the node mended one, or whether the next change broke it again.

## How it is measured

`bench/stalls` runs each case on a fresh cluster of three nodes of two cores.

- **Bystanders have a process of their own.** A case may hold 400,000 goroutines, and that process's collections would count as
  the ledger's stalls. They start an effect every 5 ms whatever happens, and a wait runs from when the effect was due.
- **Each line shows the bystanders' p99 just before the case, and how late they started their own effects.** When those are
  high, the machine is too busy to judge.
- **Elections are the rise in the groups' terms.** Comparing leaders before and after would miss one that left and came back.
- **A case checks that its work happened.** That found a real fault. Once a close fenced attempts a few at a time, findings
  for claims that it had not reached were acknowledged and dropped: 48,104 of 50,000. The waits alone looked fine.

## Before and after

One run each, unpinned (`-pin=false`), on 32 cores shared with other work. The load average was 20 to 280 before (22f4672) and
40 to 105 after (abc9c7a). So seconds and elections mean something here, and tens of milliseconds do not. The limits are a p99 of
50 ms, a worst wait of 250 ms, and no election.

| Case | Before: p99, worst, elections | After | Its own figure | Met |
| --- | --- | --- | --- | --- |
| `doubts` | 25 s, 34 s, 385 | 34 ms, 34 ms, 0 | over 60 s to 0.2 s | yes |
| `settle-closed` | 31 s, 34 s, 174 | 100 ms, 119 ms, 1 | 45 s to 1.2 s | no |
| `cancel-close` | 21 ms, 62 ms, 0 | 13 ms, 44 ms, 0 | 98 to 99 cancels/s | no: the rate |
| `list-effects` | 12 s, 12 s, 5 | 28 ms, 49 ms, 0 | 12.0 s to 11.7 s | yes |
| `get-task` | 990 ms, 1.0 s, 0 | 29 ms, 29 ms, 0 | 1.0 s to 0.5 s | yes |
| `payloads` | 7.0 s, 7.1 s, 0 | 923 ms, 1.1 s, 0 | 2 to 104 MiB/s | no |
| `late-claims` | 3.4 s, 3.6 s, 5 | 29 ms, 29 ms, 0 | 3.6 s to under 0.1 s | yes |
| `checks` | 964 ms, 1.5 s, 0 | 54 ms (77 when calm), 114 ms, 0 | 7.2 s to 21 s | cannot tell |
| `tenant` | 11 s, 14 s, 0 | 262 ms, 373 ms, 0 | | no |
| `waiters` | 70 ms, 132 ms, 1 | 19 ms, 33 ms, 0 | 27 s to 6.6 s | yes |
| `providers` | 292 ms, 399 ms, 5 | 22 ms, 22 ms, 0 | 15 s to 0.3 s | yes |

| Case | Before | After | Met |
| --- | --- | --- | --- |
| `provider-quota` | The second namespace is refused | It is not | yes |
| `flood` | 34 s against 15 s paced, 65,592 fenced | 17.5 s against 17.5 s, 44,807 fenced (none in an earlier, quieter run) | no |
| `stutter` | The lease still holds at 40 s | It ends at 6.5 s | yes |
| `starved` | 5,024 of 43,577 fenced | 0 of 273,546 | yes |
| `stop` | 0.3 s | 0.4 s | yes, but see below |
| `ulimit` | The nodes die | They carry the load | yes |
| `memory` | 3,607 MiB and rising | 628 MiB, and sheds after 97,946 claims | yes |
| `keep-alive` | 912 not served, nor `/healthz` | All served | yes |
| `restart` | A client waits 8.7 s | 276 ms | yes |
| `frozen-workers` | A check takes 20 s | 103 ms | yes |
| `patience` of 5 s | 9.0 s | 5.0 s | yes |
| `rack-trip` | 26 s against 6.7 s | 10.8 s against 7.5 s | yes |

Eight cases were run with `-times 10`, at 26ca7ed and a load of 90 to 200. Only `keep-alive` met its limits. Leaders changed in
`doubts` (2 times), `payloads` (4) and `settle-closed` (19). In `tenant` the bystanders' p99 was 1.1 s, and in `providers` 105 ms.
`waiters`, `cancel-close` and `settle-closed` did not finish in 70 s.

## A fleet of workers

With 2,000 separate clients the old node collapsed before any rack was lost, in both runs, and one never came back. Once answers
are slow every stream is owed one, and each then got an empty message every 100 ms: four fifths of a node's sends. Clients took
the delay for silence, redialled, and sent everything again.

At 2c916e2, with `fleet-rack-loss.json` cut to 80 s and a load of 37 to 87, the nodes carried the peak with a p99 of 76 ms. After the
rack was lost every partition served within 425 ms, and 99% of 5,004 claims were resolved in 8.5 s. But the two nodes that were left
fell behind 20 s later, and new work's p99 was 31 s. They caught up, nobody healthy was fenced, and the audit was clean. Their
cores were shared, so this needs a quiet machine before it says anything about capacity.

The same build with one client, one run each, at a load of 50 to 70 over the 30 s after the loss. Both audits were clean, and nobody
healthy was fenced.

| Workload | p99, p99.9 | Serving again | Rise in the providers' p99 | 99% and all resolved |
| --- | --- | --- | --- | --- |
| `rack-loss.json` | 51 ms, 75 ms | 53 ms | 0 | 9.4 s, 21.0 s |
| `rack-silent.json` | 74 ms, 430 ms | 445 ms | 12 ms | 10.2 s, 21.0 s |

## Probes

Against a running cluster wayfarer does not know the moment of a fault. It used to read every partition ten times a second and
report the longest gap, which for 1,200 partitions is 12,000 reads a second beside 6,000 effects. Reading more slowly would blur
the figure past the 300 ms that it must judge. But a rack holds a third of the leaders, so one of the next few reads of a slow
round meets the fault. That read gives the moment, and one read of every partition gives the end. This costs 250 reads a second,
and may miss a short stop of one node among hundreds. It has been tested against a model of 1,200 partitions, not a real cluster of that size.

## What went wrong

- `starved` fenced nobody on the old node with 20,000 callers, so it proved nothing. It does with 100,000.
- `stop` has never failed on the old node, with writes alone or with long lists among them. It guards the limit, but is no evidence that
  the slow stop which was once seen is mended.
- `cancel-close` first passed at the very rate that it was written against, since only its bystanders had limits.
- The search for the highest rate counted a run that had left an empty report as a pass, and announced 152,443 effects a second.
