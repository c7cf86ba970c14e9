# One way to move bulk data

## The problem

A tester (a model) put nodes and a backup behind proxies that limit bandwidth and lose nothing. Two transfers collapsed, for one reason.

| | Before | After |
| --- | --- | --- |
| [N101](bugs/N101-mending-never-ends-on-a-slow-link.md): 48 partitions, 48 MB, links of 8 Mbit/s, one node without its blob files | None mended after 155 s and 330 MB | All mended in 39 s and 57 MB |
| The same node with an emptied disk, which is rebuilt from snapshots | 35 s and 57 MB | Not run again |
| [N102](bugs/N102-a-backup-never-catches-up.md): `backup --follow` of 24 partitions over 20 Mbit/s, half of it needed, stopped for 25 s | 126 s behind after 100 s, with 70% of the link wasted | 0.9 s behind after 30 s |

The figures after are one run each. The floor for N102 is 25 s, which the link's spare half needs. N101 now costs what snapshots do, which pull from two peers at once.

Every partition asked for a page at once, so each page took longer than its timeout. The receiver then threw it away and asked again, which made the link slower still. Snapshots had had both cures for
two releases: a limit on pulls, and a guard against repeats. Mending and the backup each had their own loop, and had neither.

## Options

| Option | Why not, or why |
| --- | --- |
| Longer timeouts | A dead peer then costs as long, and some link is always slower. |
| Accept late pages | It saves the bytes, but 48 pages still queue before every heartbeat and write. |
| One transfer engine for all three | A node's loop is deterministic and has no goroutines. The command has HTTP and contexts. And their pages have nothing in common: opaque records, pieces of tasks, log entries. |
| Share the rules, and leave each its pages | Chosen. Package `bulk` has a line of turns, and a wait that counts only silence. |

## What it took

- **A place in line is a lease.** My first sketch had `Take` and `Leave`. A replica can end in a dozen ways, and one missed `Leave` would stop all rebuilding on a shard. Now a transfer asks in every tick, and is forgotten when it stops.
- **The line is in order of arrival.** With the old count of pulls, a replica that has no good copy anywhere would take its turn again and again, ahead of those that can be mended.
- **A mending keeps its turn while it waits for a snapshot.** That also bounds its memory to one task for each turn, which was the second half of [J19](bugs/J19-mending-holds-a-whole-history.md).
- **A peer that answers no ping is passed over at once.** In a line, half a second for each of 48 replicas would add up.
- **A backup lines up only the partitions that are behind.** One that keeps up gets only what was written since its last poll. With all in line, 1,200 quiet partitions at a round trip of 30 ms could be polled only every 4.5 s.
- **A node cannot tell whose bytes are arriving,** only that a long transfer from that peer is getting on. So that excuses silence for a minute at most.

## What is left

A snapshot now [outlasts an election](history-files.md#the-parts). A page that a node forwards over a slow link shows no progress to the command. Its patience then doubles, up to 30 s.
