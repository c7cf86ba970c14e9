# The simulator

## The problem

The node's core was written with no I/O, clock or randomness so that it could be simulated, but it had only been
run on healthy loopback clusters. The goal was 100,000 clean seeds, cheap enough to rerun several times a day.

## Choices

**Linearizability from the log, not by search.** The simulator sees each entry when it is first applied, so it
feeds a second ledger and keeps, for each open call, the answers that this model gave meanwhile. That is stricter
than a black-box search, covers refusals, and fails at the very reply. I did not build the search to compare. The
price is that the model shares the ledger's rules, so a second judge looks only at clients and providers. All seven
planted bugs in the protocol are caught by that one.

**Clients are coroutines** (`iter.Pull`), so an agent or a scenario reads from top to bottom. They cost 6% of a run.
The profile is flat: a seed takes 23 ms alone, and 29 to 33 ms in a sweep on a busy machine.

**Direct checks beat waiting for the damage.** Some bugs need a second fault before any client can see them. So
the simulator also checks that a voter never opens empty, and that the leader has synced what is applied. With the
wait for the leader's sync removed, 20,000 seeds had found nothing; the direct check fails seed 11.

**Aimed faults.** A stale leader's read was first caught at seed 285, and a paused leader's expiries at 410. After
reads were sent to leaders known to be deposed, and pauses were made more common, it was seeds 1 and 19.

**A wrong guess: short runs are enough.** 40,000 short seeds were clean when 5,000 runs of a minute failed 15 times,
with lost acknowledged writes among them. They needed several moves of a replica and an old disk together. So 15% of
seeds now get both, for twice as long, and the two worst of those bugs, planted, fail seeds 337 and 572.

## Bugs that it found

Each has its own commit. They are in the order of their finding.

| Bug | Effect | Found in |
| --- | --- | --- |
| A tick between Raft's asking for a snapshot and the sending of its offer closed the view, so the offer never lapsed. | A follower was never rebuilt. | about 1 seed in 70 |
| A node answered its own late greeting. | A false warning of a stranger. | 1 in 6 |
| A floor did not follow a peer that had lost its disk. | One lost disk stopped a group for good. | about 1 in 1,000 |
| A probing leader answered the rejection of an acknowledged entry with the same append. With repeated messages this doubled at the speed of the network. | 94 MB envelopes. The sweep was killed for lack of memory, and so got its check for floods. | 1 in 10,000 |
| The first change to the directory erased its founders, so one that heard late started blank. | A new partition never elected. | 8 in 10,000 |
| A delayed greeting brought a removed member back. | Replicas moved to a member that no process stood for. | 1 in 10,000 |
| A node erased a replica by a directory that a later plan had overtaken, after the group had made it a voter again. | With one lost disk, a group stopped for good. | 1 in 40,000 |
| Followers were not shown the commit index of an append that carried Configs, a new optimization. One campaigned under a Config that was long over. | **Acknowledged writes overwritten, with no disk lost.** | runs of a minute |
| `vouch` for an intact disk also gave a vote to a replica that had been erased and was joining again. | **Acknowledged writes overwritten.** | runs of a minute |
| A Flush in the middle of a pass left entries to be applied, and the next Flush replaced them. | **A replica skipped entries.** | runs of a minute |
| An old disk took a Config for current if it was of the last settled plan, even from before that plan's voters had changed. One of its reporters had rightly erased its replica. | **Acknowledged writes overwritten, with one old disk.** | runs of a minute |
| A replica's end of being blank was stored one write after the snapshot that it acknowledged. | With a crash and one lost disk, a group stopped for good. | runs of a minute |
| A wiped node took a former id from a removed node's directory. My first fix, that removed nodes stay silent, stranded members whose `--join` named only such a node. | A member believed that it was removed. | runs of a minute |
| A wiped voter of the directory did not know that it was one, and so did not answer its rebooted peers. | The directory stopped for good. | runs of a minute |
| A leader that applied its own removal kept leading. | A group stopped for good. | 1 in 20,000 |
| An outgoing voter that alone knew that it had left could not be vouched for, and its vote was still needed. | With one lost disk, a group stopped for good. | 2 in 20,000 |
| A newcomer that was removed while it joined asked to succeed that member, and then took its id from an older directory. | A member that no process stood for. | 1 in 100,000 |
| A replica that had left held the longest log, so it gave no vote, and could not campaign. The voters had not heard that it had left. | With one lost disk, a group stopped for good. | 1 in 8,000 runs of a minute |
| The reverse: a learner held the longest log, and had not heard that it had become a voter. | With one lost disk, a group stopped for good. | 1 in 100,000 |

It found nothing in the ledger, the chores or the storage.

One more was seen once in 12,000 runs of a minute. A newcomer was removed while it joined, and asked to succeed that
member. It then restarted, which made it forget that, and took the removed id from an older directory. No answer was
wrong, but its successor was a member that no process stood for, and moves to it waited. An empty disk can always be
shown an old directory, so the cure comes afterwards: a removed node keeps asking for news, and sets its data aside
when it finds a successor of its own name and address. That also covers the former self below.

Once removed nodes could join again, 1 in 12,000 runs of a minute left a member outside for good: it held nothing, had
an empty disk, and its `--join` named no member. Nobody had a reason to call it. The directory's leader now pings one
such member each second.

**Closing came later,** in every third seed, so that the others replay as they did. It found nothing in the first
24,000 seeds, which closed 29,000 tasks and shrank 16,000. Five bugs planted in closing and tombstones all fail seed 3.

## Where the simulator itself was wrong

- It counted as a panic the error of a node whose log file had been deleted under it. Stopping is right.
- It did not restart a node that exited after the healing.
- It counted a majority among all holders, learners included. It now follows the Configs in the log.
- It dealt the next lost disk once a node was in good standing in memory. It now waits for the sync.
- It gave a newcomer one address to join through, and then removed that node.
- It rolled a node that had been removed and had joined again back to the disk of its former self. That node said
  that it was removed and asked for an empty folder, which was safe, but needed an operator. The fault was taken out,
  and put back once the node could recover by itself. Odd seeds now stage it after a removal: 1,070 times in
  4,000 runs of a minute, all clean.
- The storm scenario measured its own workers, which were throttled at random and then waited on dead machines.
  Without that it drains in 4 s and is allowed 6, where it had been allowed 60.
- The snapshot scenario assumed, and did not check, that the peers had compacted their logs.

## What it is slow to see

Three more bugs were planted as a test of the test. A vote that is not spent after a restart failed seed 3,327, and
a request for votes sent before its sync failed seed 12,341. Reports accepted with any nonce passed 20,000 seeds, so
that one has a scenario.
