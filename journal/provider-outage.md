# A provider's long outage

**The backlog does not drain at either large size, so there is no clean audit.** That is [TC1](bugs/TC1-a-large-backlog-does-not-drain.md).

## The question

On 0.8.0, a model tester failed every request to a provider with 40% of the calls, for 210 s. Three nodes had one core, TLS and `--memory 800MiB` each, and `wayfarer` had 300 workers on three more cores.
New tasks stopped at 82,000 claims in doubt at 2,000 effects a second, and at 90,000 at 4,000. Those runs ended 80 s after the provider's return, with 55 and 81 strays and 283,623 and 55,462 unfinished steps.
A run with 300 MiB stopped at 18,700, recovered in 20 s, and was clean. Do the large runs end clean too, if they are given time?

## The runs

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

## What was seen

These are from the first run, near second 590.

| Where | What |
| --- | --- |
| One node's requests | It had refused 4.0 million Begins and 4.0 million Claims as overloaded, and answered UNRESOLVED to 1.6 million Resolves. |
| Its chores | 282 of 1,546 polls were refused for want of room, and 2,203 of 8,351 Settles were refused or unanswered. A Settle took 3.5 s on average. |
| Its CPU | All of it, with 43% for the collector and 28% for going over forwarded calls. Its heap held 700 to 840 MB. |
| The cluster | 47 leaderships were lost, in part because nodes took themselves for slow. The limit on checks was 1. |
| The generator | It filled its three cores, and held 17 GB. It also runs the checks. |

A refused caller waits for what the node asks, plus at most 2 s (`overloadPause`), and a node that is short of memory asks for 1 s. So the retries grow with the backlog, and never thin out.

## Wrong guesses, and what is not known

- The first report took the dirty audits for runs that had ended too soon. Time does not cure them.
- The limit of 1 on checks is not the whole cause. In the second run it was over 1,200, and that stalled too.
- It is not known how much is the generator's doing. Checks on workers of their own would tell.
- 0.8.0 was not run for as long. It had 73,800 claims waiting 70 s after the return, and the scheduler, the budgets, the chores and the Go client's retries have not changed since.
