# Chores, when a worker or an owner is absent

All runs below shared a 32-core machine at a load of 40 to 300.

## A successor that had not heard of the provider

The scenario "a live worker keeps a slow chore" failed once with two checks. It took 33 s: 3 s for the check, and
30 s of waiting for a count that could no longer fall. Counting back from the end put the first check within a few
milliseconds of a hand-over in the nodes' logs.

A hand-over carries the chores that are out, but the successor skipped providers that its copy of the directory lacked.
Nodes tell each other of one change at once and of the next only 100 ms later, and the scenario sets three providers just before its
call. In the simulator, with one change shortly before the provider's, 5 seeds of 8 gave the check out twice. So did
a successor that had an older, shorter timeout. Now the list carries its timeout, and is always taken.

My first simulated scene passed on the faulty code, since a lone change spreads at once. On real clusters I never
hit this window in some thousands of tries, so that it caused that one failure is an inference.

Those tries showed a second way: at a load near 300, with nodes restarted in turn, 1 to 6% of the scenarios had two checks,
with or without that fix. An elected owner was told nothing, and handed out an old chore before its worker's next `working`
poll. It now holds back chores that may be out, for 2 s. A full timeout would give a cleaner promise, but would delay
every recovery after a failure by 5 s, to prevent a repeat that is safe. I did not build that.
At a load of 80, neither the old build nor the new had two checks in 1,200 scenarios, so only the model's tests show this gain.

## Frozen workers

A frozen process keeps two polls open, and each cost a check one timeout.

| Option | Verdict |
| --- | --- |
| A shorter timeout until the worker confirms | Not built. Two could run at once unless all SDKs waited for a reply, and released ones would not. |
| Only a fresh poll gets a chore; older ones are answered empty | Chosen. It needs nothing of an SDK, and costs an idle worker one round trip. |

With four frozen workers, `go run ./bench/stalls frozen-workers` had a check take 20,031 ms before, and 105 ms after.
At first this also sent home a script's single poll, so a poll with no other beside it is now exempt.

## 100,000 doubts, and 32 workers

I took the cause to be long steps, and bounded them all. That ended the elections, but not the waiting. The profile
showed loops that were a third busy: the bystanders stood in line behind thousands of findings, because the limit
protects only the provider, and this one answers at once. Notes of time in doubt could add 77,000 writes a second.

| `go run ./bench/stalls checks` | Bystanders' p99 | Elections | All checked in |
| --- | --- | --- | --- |
| Before | 2,981 ms | 5 | 9 s |
| Steps bounded, here and in the replica | 667 to 1,077 ms | 0 | 7 to 13 s |
| And 5,000 chores a second, and 670 notes a second in a partition | 43 ms | 0 | 21 s |

A limit that followed the ledger's backlog would be quicker on an idle cluster. But it would starve chores under a
sustained overload, when they are what frees blocked tasks. I did not build it.
