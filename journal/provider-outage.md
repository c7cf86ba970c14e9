# A provider's long outage

One provider's outage used to stop all new tasks, and its backlog never drained ([TC1](bugs/TC1-a-large-backlog-does-not-drain.md)). Now only that provider's new claims wait.

## The problem

On 0.8.0, a model tester failed every request to a provider with 40% of the calls, for 210 s. Three nodes had one core, TLS and `--memory 800MiB` each, and `wayfarer` had 300 workers on three more cores.
New tasks stopped at 82,000 claims in doubt at 2,000 effects a second, and at 90,000 at 4,000. Those runs ended 80 s after the provider's return, with 55 and 81 strays and 283,623 and 55,462 unfinished steps.
A run with 300 MiB stopped at 18,700, recovered in 20 s, and was clean. Do the large runs end clean too, if they are given time?

### The runs before the change

Both ran at 96ecd543, side by side on six cores each, on a busy host. The tester's script was unchanged, and is not in this repository. It gives each node a network namespace and an ext4 disk in memory.

    provider_outage.py BIN rate=2000 memory=800MiB after=120 drain=450
    provider_outage.py BIN rate=4000 memory=800MiB after=120 drain=450

The provider fails from second 16 to 226, and new trips stop at 346. It takes 2 s for a check, and serves 2,000 at once.

| Second | Live attempts at 2,000 | Commits a second | Live attempts at 4,000 | Commits a second |
| --: | --: | --: | --: | --: |
| 15 | 1,318 | 1,946 | 2,687 | 4,065 |
| 70 | 38,638 | 949 | 77,737 | 1,882 |
| 230 | 85,196 | 0 | 88,037 | 0 |
| 270 | 75,364 | 220 | 81,459 | 353 |
| 350 | 73,447 | 22 | 75,332 | 33 |
| 590 | 73,146 | 0 | 75,046 | 0 |
| 705 | 74,200 | 0 | | |

The first ran to its limit of 796 s. Its audit of 460,579 tasks had not ended 30 s later, when the script gave up. The second was ended by hand at about 630 s, since its cores were needed.

### What was seen

These are from the first run, near second 590.

| Where | What |
| --- | --- |
| One node's requests | It had refused 4.0 million Begins and 4.0 million Claims as overloaded, and answered UNRESOLVED to 1.6 million Resolves. |
| Its chores | 282 of 1,546 polls were refused for want of room, and 2,203 of 8,351 Settles were refused or unanswered. A Settle took 3.5 s on average. |
| Its CPU | All of it, with 43% for the collector and 28% for going over forwarded calls. Its heap held 700 to 840 MB. |
| The cluster | 47 leaderships were lost, in part because nodes took themselves for slow. The limit on checks was 1. |
| The generator | It filled its three cores, and held 17 GB. It also runs the checks. |

A refused caller waits for what the node asks, plus at most 2 s (`overloadPause`), and a node that is short of memory asks for 1 s. So the retries grow with the backlog, and never thin out.

### Wrong guesses then

- The first report took the dirty audits for runs that had ended too soon. Time does not cure them.
- The limit of 1 on checks is not the whole cause. In the second run it was over 1,200, and that stalled too.
- It is not known how much is the generator's doing. Checks on workers of their own would tell.
- 0.8.0 was not run for as long. It had 73,800 claims waiting 70 s after the return, and the scheduler, the budgets, the chores and the Go client's retries have not changed since.

## The design

What filled the nodes was not the claims but their attempts: 5 KiB each, a renewal every 1.7 s, and a parked request every 10 s. A million attempts would need 600,000 renewals a second.
So no way of storing them would do. They must not begin to wait, or must end.

| Option | Verdict |
| --- | --- |
| Shelve tasks whose attempts only wait | Not built. It saves memory, but not the renewals, nor the workers' threads. |
| Refuse with `resource_exhausted`, which every SDK waits out | Not built. It needs no change to the SDKs, but each attempt stays live. |
| Refuse a waiting step's next Begin | Not built. The retry may choose another provider. |
| A fixed limit on claims in doubt | Not enough. A rack's loss leaves thousands at healthy providers, and a lookup provider's stay for its whole bound after it is back. |
| Refuse at once, as a circuit breaker does | Not enough. An idempotent provider's outage of 20 s fails no step today, and should not. |
| Grant against credit; hold short waits, and give long ones back with a time from a waitlist | Chosen |
| Keep room at the door for `PollChores` and `Settle` | Not needed. They have the highest priority already, and were refused only because the node was buried. |

**Credit.** One number does the limit, the probing and the ramp. A grant costs 1. A prompt commit earns 2, a slow one 0.5, and a decline or a settled doubt 1.
So a provider whose calls fail while its checks work keeps a window of about 128 a partition, and one that is back doubles its calls until it slows.
A slow commit first earned nothing. All calls in flight are slow together, so the window fell to 0, and a model provider was only 30% used. With 0.5 it is over 85%.

**The waitlist.** Each refused caller is told to come 2 ms after the last, for each shard. That is one number too. The callers ask at a steady rate, and the backlog drains at that same rate.
There is the trade: a step that has been given back cannot be called sooner. At 1,500 a second, with waits of up to 5 s held, 26,000 attempts were live. At 1,000 the returns nearly doubled the Begins, and a bystander's p99 rose 2.5 times. It is now 500 and 3 s.
A wait is also at most half of the outage so far, since callers that ignore it would lengthen the list for ever. Past that point they return at about twice the provider's usual rate.

**In the rules.** The refusal is the last test of a claim, and not the scheduler's. A resent claim that was granted, or a retry that is handed its effect, must not be told that nothing was sent.
A replacement whose base has gone is spared. Credit was first spent when a grant was committed, and all claims of that round then passed as one probe: 43 new doubts a second, where 12 were meant.

**Callers that ask in a loop.** A bystander's p99 still went from 90 ms to over 1 s, from 90 s into the outage on. That is when the 2,400 attempts in doubt had used up their patience. The Go and TypeScript SDKs
then answer "parked" at once, the generator asked again, and each refusal wrote a note: the nodes' garbage tripled. After four such answers, an attempt's looks now wait at the ledger, twice as long each time. Python's always did.

**Found on the way.** The simulator's second ledger was never told that a request's wait was over. The ferry is its first client to raise its seq and outwait a refusal, and showed that.

The generator had to change too: it retries a refused step after the time given, as an orchestrator should. 0.8.0's takes the refusal for a surprise, and retries after 5 s.

## Results

Each is one run of the unchanged script, on six cores of a host that other builds and tests shared. In all of them the backlog drained and the audit was clean.

| Build | Effects a second; outage | Most claims in doubt; live attempts | Drained in | A bystander's p99: before; worst 30 s | Exit |
| --- | --- | --: | --: | --: | --: |
| Before the change | 2,000 and 4,000; 210 s | 85,000; 88,000 | Never | 15 ms; 20 s | 1 |
| Credit and the waitlist | 4,000; 60 s | 3,400; 26,500 | 10 s | 78; 119 | 0 |
| With 1,000 returns a second | 4,000; 210 s | 2,500; 9,000 | 15 s | 47; 1,152 | 1 |
| With 500, and slower loops | 2,000; 210 s | 2,350; 6,500 | 15 s | 20; 53 | 0 |
| The same, at a host load of 140 | 4,000; 210 s | 10,400; 22,500 | Over 110 s | 51; 1,314 | 1 |
| With the hand-over below | 2,000; 210 s | 2,350; 6,400 | 15 s | 13; 44 | 0 |

In the runs at 2,000, the bystander's p99 in a typical second went from 10 ms to 14. The worst 30 s were 2.6 and 3.4 times the calm, so the aim of twice is not shown.
The backlogs are small because half of the generator's retries choose their provider anew.

In the last run at 4,000 a node handed its leaders over twice. Each successor granted every claim that waited for it, until 32 had failed, and 6,700 more fell in doubt the first time.
A hand-over now carries the outage along, which the simulator shows: 143 more calls without it, and under 10 with it. A leader that dies still costs one such burst.

### The full drains

Two runs at 4,000 had ended before their drain, with 53 and 192 strays. These two ran at de2000b6, with `after=120 drain=450`.

| Effects a second | Drained | Audit | A bystander's p99: before; worst 30 s | Exit |
| --: | --- | --- | --- | --: |
| 2,000 | Yes | Clean | 13; 44 | 0 |
| 4,000 | 61 s after the last new trip | Clean, of 1,315,761 effects | 23; 1,457, while the host withheld 30% of the CPU | 1 |

So no stray stayed. The audit counts an effect whose claim is still in doubt as one, which is what a run that is cut short leaves.

### Where the bystander's time goes

These are runs of 58 s on a quiet machine, with an outage of 36 s and 200 bystander's steps a second. The first of the three was slow throughout.

| Seconds | A bystander's p99, ms |
| --- | --- |
| Calm | 36, 13, 13 |
| In the outage, with no collection | 48, 21, 22 |
| In the outage, with a collection at some node | 114, 49, 38 |
| The ten after the provider's return | 71, 30, 46 |
| The worst of those | 126, 51, 84 |

The outage itself stays within twice the calm figure. Collections and the drain do not.

**Collections.** Each node makes one every 11 s. A mark takes only 25 ms of CPU, but Go spreads that over 100 ms, on a core that is [88% busy already](surge.md#a-node-of-one-core).

**The drain.** Its worst second came about 5 s after the return, and reached 213 ms in runs with other settings. One probe finds the provider back, and all 2,400 checks then went out within a second.
Their findings came back together 2 s later, and each freed an attempt that claimed again. After a provider has been down, its checks now start at a thirty-second of their pace, and double every 2 s. The last of those attempts waits about 3 s longer.

The tracker's model shows that the wave has gone. In one pair of runs, the busiest second fell from 5,800 commits to 4,500. **A gain in the bystander's wait is not shown.** That pair gave 88 and 74 ms for the drain on a busy host,
and in six runs on another machine the host withheld 14% to 25% of the CPU, which hid any difference.

### On the fleet

`provider_outage.py fleet=1 drain=120` ran once, with that change, and **failed**. The script gives the provider a capacity of 2,000 calls, and the fleet's slower calls need about 3,700. So its queue grew from the start, to a wait of 30 s and more.
The first failures came back some 35 s after the outage began, and by then 70,000 attempts were live.

| What followed | |
| --- | --- |
| Claims in doubt | 63,000 at most, and 49,000 at 70 s after the return |
| Nodes | Short of memory, and refusing all new tasks. They fenced 37,540 healthy attempts. |
| The bystander | A p99 of 22 s, against 46 ms. Of its 14,800 steps, 2,902 failed. |
| The audit, with no full drain | No duplicate and no lost write. 517,535 steps were unfinished, and there were 4,847 strays. The three that the report kept were claims still in doubt. |
| Surprises | 86 answers that the generator did not expect. The first was a CONFLICT that tells the caller to raise its seq, which is advice for an SDK and not for a program. |

The generator's four cores were full too. This is the old collapse, by a way that the design leaves open ([OU1](bugs/open/OU1-slow-calls-begin-no-outage.md)). Whether it drains in time is not known.
The next run should give `capacity=5520`, which would test the outage alone.

### Calls that pile up

A partition now pauses a provider whose calls have been under way for 5 s, once there is no room left for them to fail. Each call that ends then earns one more, so the provider keeps what it has.

| Option | Verdict |
| --- | --- |
| Pause when far more calls are in flight than usual | Not built. The fleet's provider is over its capacity from the start, so nothing is usual. It would also stop a step that claims 50,000 calls before it commits one. |
| Pause once 75% of the memory that counts as short is live | Built first, and too late. On nodes of 400 MiB, 39,800 attempts were live when the first failures came. The nodes ran short only as those fell in doubt. |
| Also keep 6 KiB for each such call, in case it fails | Chosen. On nodes of 300 MiB it still did not prevent a shortage, with 10,000 in doubt. |

`provider_outage.py fleet=1` then ran once, on ten cores of a busy host. It now judges the audit, the drain and fenced attempts too, and it **still fails**.

| | Before | After |
| --- | --: | --: |
| Most claims in doubt | 63,000 | 32,900 |
| Memory | Short | One node was short eight times, for 0.4 to 1.3 s |
| Healthy attempts fenced | 37,540 | 7,581 |
| The bystander's failed steps | 2,902 | 0 |
| Its p99 in the worst 30 s, and when calm | 22 s; 46 ms | 7.5 s; 24 ms |
| Drain and audit | Cut short | Clean, 184 s after the last new trip |

Live attempts went on rising after the doubts had stopped, from 47,000 to 73,000 in 70 s. The generator was up to 2.8 s late too, so it was not known whose fault the fencing was.

### Why healthy attempts were fenced

The next run recorded every request by the second, each lease's state when it was fenced, and the collections and profiles of all four programs. It showed a chain of five links.

| Second | What was measured | Change |
| --: | --- | --- |
| To 12 | 32,000 calls stood in the queue of a provider with a capacity of 2,000. Only tight memory stopped that, and all of them then fell in doubt. | A provider is also paused once more calls than its capacity have been under way for 5 s. 12,000 then fall in doubt. |
| 18 to 108 | The rising attempts were at the *cards'* provider, which the script's weights put over its capacity too. It was not paused, since its pile was under half of the largest. Memory ran short at 121. | A pile that is paused no longer counts as the largest. |
| 59 to 67, and from 126 | After a pause of 1.1 s the generator stayed saturated. Nodes answered renewals in 2 to 5 ms, and its workers saw 250 ms. They left up to 5,800 sound connections a second, and sent every waiting request again. | Before the Go client counts silence, it lets its process read what has arrived. |
| 141 to 175 | The attempts in doubt had used up their patience, and asked in a loop: 23,000 requests a second. | After four quick looks, each look waits a whole slice. It doubled from 100 ms. |
| 265 to 272 | Unserved Begins had grown to 546,000 goroutines, and the generator's collection took 6.7 s. **All 7,899 attempts were fenced then.** For 4,620 of them the overdue renewal had not even been sent, so the ledger was right. | After a long collection the generator takes more room, up to a quarter of the machine, and so collects less often. |

The third link is Go's. With no idle core it looks at the network every 10 ms, and at 128 sockets each time. With 6,000 that is up to half a second, which fits what was seen, but was not measured apart.

| One run each, on ten cores of a busy host | Before | With the first three changes | With all five |
| --- | --: | --: | --: |
| Most claims in doubt | 32,000 | 14,000 | 13,900 |
| Most live attempts | 75,700 | 50,500 | 56,100 |
| Most connections left in a second, up to second 140 | 5,766 | 1,279 | Not compared |
| A node was short of memory | Yes | No | No |
| The generator's longest collection | 6.7 s | 2.1 s | 1.4 s |
| Healthy attempts fenced | 7,899 | 6 | 0 |
| Begins that were shed, and sent again | Up to 1,500 a second | 16,800 | 4,100 |
| The bystander's p99 in the worst 30 s; when calm | Not read | 462; 35 ms | 285; 16 ms |
| Its failed steps | Not read | 0 | 0 |
| Audit | Stopped before | Clean | Clean |

The middle run had the old generator, so the fall from 7,899 to 6 is the product's. The last 6 were fenced in that generator's pause of 2.1 s, and their going is probably the rig's gain. The last run also had that day's other changes to the nodes. No change was measured by itself, since a run takes ten cores for nine minutes.

**Costs.** Callers of a provider that stays over its stated capacity get PROVIDER_DOWN sooner, where they stood in its queue. It stays full, so it serves no fewer. The generator took 26 GB, from 12.

**Wrong guesses.** The first suspect was the nodes' walk over forwarded calls, which had once taken 28% of a core. It took under 1%.
The generator's goroutines also do most of its marking, although its collections are off. That looked like an overflow in Go's pacer, but a finite memory limit changed nothing. Probably each of 70,000 goroutines pays the least assist once.

**What is left.** The script allows the bystander 100 ms, so it still exits with 1. For most of the outage each second's p99 is between 15 and 150 ms. Nodes of 800 MiB then collect every 3 s, for 90 to 230 ms each.
The worst 30 s follow the provider's return, with the nodes at 1.65 of their two cores, and the generator, whose cores the bystander shares, at 3.6 of four.

### A million waiting steps

`go run ./bench/stalls outage` tries a million steps at a provider that fails every call, on three nodes of two cores and 768 MiB. In two runs they took 17 and 20 s, and the largest node peaked at 576 and 629 MiB.
About 2,200 claims fell in doubt. The rest were refused and given back, and then cost only disk. The case does not drain them.

A million claims *in doubt* do not fit. The case `memory`, whose calls report no failure and so begin no outage, had [519,000 taken](shelved-tasks.md#claims-in-doubt) by nodes of 768 MiB before new tasks were shed ([L201](bugs/open/L201-rechecks-fill-memory.md)).

### Are the scripts as strict as before?

A model that had not written the generator's changes read them. No limit, rate, duration or seed has changed.

| Change | Verdict |
| --- | --- |
| It waits as PROVIDER_DOWN says, and does not count that as a surprise. | The load is gentler than with retries after 5 s, but it is the one that the manual asks for. The verdict comes from a bystander in another program. No script has callers that ignore the time. |
| It keeps more room for its garbage. | This takes the generator's own pauses out of the figures, and hides none of the ledger's. |
| It touches that room during the warm-up. | **Looser, on a slow host.** That can run into the calm seconds, and the limit is three times their p99, or 100 ms if that is more. The run above with 78 and 119 ms passed only so. Trust an exit of 0 only with a figure under 100. |

The outage's script never judged the audit or the drain, and its limit of 100 ms is far above twice a calm p99 of 11. [The table of all faults](sick-nodes.md#each-fault-by-script-and-on-the-fleet) therefore gives the figures too.

| What is left | Cost |
| --- | --- |
| Each return is a Begin, a refusal and a Release | 1,500 a second beside 2,000 steps. A retry that named its provider in its Begin could be refused for a third of that. |
| The drain goes at the rate of returns, however much the provider has to spare | Up to half of the outage's length |
| Calls that hang, and attempts that are killed, report no failure | They begin an outage only once they [have piled up](#calls-that-pile-up). With no capacity stated, that is late. |
