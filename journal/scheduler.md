# One scheduler

## The problem

A write crossed admission's fair queues, a window that was swept every 5 ms, and then the replica's own queue of tasks. Its task's name
was hashed and its size computed at each. An earlier profile put that at 7 to 12 µs of an effect. [admission.md](admission.md) has that design, whose lanes and weights are kept.

It also charged by bytes, and knew nothing of what a call brings along:

- 100 callers whose claims each need the same 1,000 effects gave 43 changes of leader in 20 s, and bystanders a p99 of 229 ms.
- 40,000 attempts that go on deciding took nodes of 768 MiB to 1,638, since only claims were held back.
- While memory was full, a sixteenth of the tasks could claim in each 10 s, so a turn could take 150 s to come.
- Five seconds after a rack's loss, 17,000 expiries and as many retries all went ahead of new work.

Earlier prototypes had paced retries at a fixed rate. That took the p99 after the loss from 91 to 65 ms, and made orphans 1.3 to 8 s later.

Every figure below is a single run on a machine of 32 cores that other builds shared, at a load of 60 to 170. It was about 2.5 times
slower than when quiet, and its disk was worse. Trust the counts and the large differences.

## Pulling

A leader now takes a call when it has room, so there is one queue and nothing to sweep. The batch driver, old and new in turn, went from
22,700 to 30,700 effects/s, and from 180 to 145 µs. A lone caller took 4.3 ms with both.

Two things that admission had done by standing in front had to be kept:

- **The loader is first come, first served.** If every call fetched its task on arrival, the backlog would move there. So behind a backlog a task is
  fetched when its turn comes, and a lane stops while 256 of its tasks are out.
- **A slow disk would move the backlog into the log.** So room is a window of uncommitted writes. I first allowed 25 ms beyond the fastest commit. In a fleet's storm on the
  shared disk the median wait was then 200 to 300 ms with a third of the CPU idle, which I took for the mistake that admission.md describes, and went back to 100 ms.
  I did not show that this was the cause: the next run, in memory, still had a p99 of 3 s.

A task's calls stay in one line, so that they keep their order, and the line stands in the best lane of any of them. Otherwise a Commit
would wait behind its own task's `Begin`. Paced calls have a line of their own, for the same reason.

## What is spare time

I first meant to measure the loop's idle time. A profile ended that: the loop was a quarter of a saturated node's CPU. Nor does switching retries on and off work, since most of a
retry's cost comes a round trip later. So their rate starts from a floor, grows by 3% in each tick in which no write is delayed, and falls by 10% otherwise.

The fleet at half its size, with 1,000 workers and TLS, and its data in memory, one run after the other. The unpaced build only held the rate at its ceiling.

| | New work's p99 after the loss, ms | Its longest wait in the queue, in the storm | Retries' median wait | 99% of orphans |
| --- | --: | --: | --: | --: |
| Unpaced | 104 | 53 and 170 ms | 171 ms | 8.3 s |
| Paced, from 1,500 a second | 57 | 2 ms | 1,116 ms | 8.1 s |

An earlier paced run, at a higher load on the machine, gave 205 ms and 8.4 s, so the first column is within the noise. Pacing costs the orphans nothing here,
since their checks start from the expiries, which go four times as fast. At full size that machine was saturated whatever the code. Orphans then took 12.2 s before this change,
and 12.6 and 14.3 s after it.

What is left of the storm's second is not in the scheduler. The loop was in a pass for under half of it, and yet commits took up to 138 ms, while 650 new workers connected.

Tasks that had been shed first shared the retries' lane. They are new work, and would wait there behind the whole storm, so they have their own.

## Costly tasks

A call is timed, and a task whose calls are slow moves to a lane of its own. A weight alone cannot help, because nothing interrupts a call of
10 ms, and a bystander's write meets one in each of its passes. So the lane also rests. The node's time for a write, by which it
compares itself with its peers, is reduced by what those calls explain. Together: no change of leader, a bystanders' p99 of 23 ms, and the same 95 claims a second.

Timing has a trap: a pause of the thread looks like a costly call. At first one slow call was enough, and the rest was shared by all queues. With readers of a huge task at work,
some bystanders then waited 5 to 7 s, most likely for that reason. Now it takes two slow calls, each queue rests alone, and the other lanes are never charged over 0.5 ms for a call.

## When a wait is an overload

At first 256 waiting writes were enough. In a fleet at full size, a collection then had some hundreds of new tasks sent again, which made them the slowest 1%. An overload
also turns suspicion off for 30 s. So it now takes 1,024, about what admission's window had allowed. That change was not measured.

A leader that was replaced without having been suspected was not announced to clients, so each worker waited out its own limit of silence. It now is.

## Memory

Turns are gone. While memory is short, claims, decisions and next steps are paced by bytes, at the rate that would use up the room in 4 s. The 40,000 attempts then peaked at 741 MiB.

The first version did not finish 28,000 claims of 4 KB in 90 s, on nodes of 256 MiB. I believe that the waiting requests themselves used up the room, so that
the rate fell to its floor. Now they are shed on arrival once the lane is 250 ms long, and each attempt that ends pays for some growth. I first credited 10 KB for one. That finished 54,000 in 13 s,
but took a node to 295 MiB, so it is now the 2.5 KB that an attempt really holds.

| Credit for an attempt that ends | Attempts | All finished in | Peak of 256 MiB |
| --- | --: | --: | --: |
| 10 KB | 54,000 | 13 s | 295 |
| 5 KB | 49,000 | 19 s | 257 |
| 2.5 KB | 59,000 | 32 s | 236 |

`stalls full` asks for 15 s and for the limit, and none of these gives both. I chose the limit.

The heap's first use of a page was 11% of a node's CPU in the storm's second, much of it on the loop. The governor now touches memory just ahead of a heap that grows. That was not measured by itself.

## Smaller things

- A home scanned all its forwarded polls every 30 ms, which was a tenth of its loop in calm, and reminded their leaders every 500 ms. Polls now have a slower list.
- A renewal was split, wrapped and gathered even if its leader was on the same shard: a twelfth of the loop. It is now renewed in place.
- A report of an unknown token scanned the store a second time, on the loop. The search beside the loop is complete, so that was needless.

## What is not solved

- The code is no shorter. Admission, its glue and the replica's queue were 1,070 lines, and the scheduler with its glue is 1,110. It has gained the paces and the costs.
- A light namespace's p99 beside 20,000 callers was 60 ms with the data in memory. Beside 2,000 callers that report unknown tokens it was 125 to 188 ms: their searches take the second core.
- Nodes of one core were offered 52,000 effects/s for 10 s, and finished 29,000 a second. Their capacity had measured 17,000, and they later did over 40,000, so that says little. Five seconds
  after the surge, fresh work's p99 was still 0.9 s. It was normal after 9 s, once the backlog had gone. I did not find why the pace of shed tasks did not protect it.
- A hold still fences every task in one pass. Its entry is what makes that atomic, and splitting it needs a new kind of record.
- Raft's cost is by the entry, and a fleet's round has one or two calls for each partition.

## What fresh seeds found

Two of 100,000 flooded a link with over 8 MiB a second. A node that did not lead sent a crowd's calls back, and their home sent each again, whole, at every tick.
After 15 such returns a call now waits longer, up to 100 ms. A pause from the third return was tried first, and mended both seeds too. But a home with no replica
meets several returns in an ordinary failover, which that would have slowed.
