# The rules of recovery, in full

[The manual](../docs/recovery.md) says what an operator sees and does. These are the rules behind it, with their timers and reasons, for whoever changes packages
`standing`, `refetch`, `peers` and `directory`, or the backup.

## Slow nodes

A leader that hears no majority steps down after 500 ms. A node whose shard is held up says so, and its peers wait up to 1.5 s. One whose log write has hung for 1 s, while its peers' have not, gives up its leaderships.
[Sick nodes](sick-nodes.md) has the rules for one that is only slow.
A move that waits 10 s for a silent node goes to another. A node that returns is sent what it missed at a pace, except for partitions that have no majority without it.

## Suspicion

A node pings a busy neighbour that has been quiet for 20 ms. It suspects it if no answer comes in three times the delay that is to be expected, and at least 25 ms.
That delay is the longer of these:

- The link's worst recent round trip or gap, or the node's own worst lateness. Each counts half for every 2 s of its age.
- A delay that the link has reached in 3 of the last 30 seconds.

The wait is at least 120 ms for 10 s after a start or an outage, and while either node is overloaded. A node that serves under 20 requests a second is not suspected.
On a busy machine or a long link, the fixed 400 ms may come first.

A leader is replaced only if a majority gives it up. A follower goes along with another's suspicion once its own ping is 120 ms old. The nodes then tell their clients, whose SDKs
leave the suspect at once. If a partition's next in turn has lost the election, the winner hands over to it, so that the survivors share the load.

A replaced leader that is back within 2 s has only stuttered. It is given no leaderships until it has gone 10 s without a stutter, and twice as long
after each further false alarm, up to 160 s. Nodes log `suspecting a peer`.

## Lost entries

**Entries of the log.** The log still knows a lost entry's index and term. If the state does not show that entry yet, the replica
takes no part in its partition until one of these holds:

- A peer supplies the entry.
- The peers have it only in their states, and the replica has copied those.
- It was never committed, and is dropped. That takes a later leader's log without it, or the word of every other voter, given twice.

A voter that has lost data may once have held the entry. If that could have made a majority, what happens depends on how much is known:

| The entry | The voter has lost its last write, which a power cut may have torn | The voter's disk is empty, or known to be old |
| --- | --- | --- |
| Is in a last write that may be torn | It is dropped. | It is dropped, and the partition is [held](../docs/backup.md). |
| Was synced, and is damaged | It is dropped, and the partition is held. | The replica waits for that disk to come back, or for `vouch`. |

On three nodes of one busy 32-core machine, with 150,000 tasks of 1 KB, a node was whole 2.7 s after a start without a file that held 29,000 of them,
and 5.3 s after a start without a table that touched all of them. A copy is good only if it is current, or a log can bring it up to date.

## The peers' word

**Its peers.** Otherwise the replica asks every other voter for its term and the end of its log. When all have answered, it asks them all again.

1. It takes the highest term reported, and treats its vote in that term as spent.
2. Each reported log end is a *floor*. Until its own log reaches them, it does not campaign, and does not
   vote for a log behind them. A floor follows its peer's log down, since a leader may overwrite what was
   never committed, and since a peer that has lost its disk can never supply it. It is dropped once the peer has left the group.
3. If the leader counts on entries that the replica no longer has, the replica forces an election.
4. A replica with no data gives no vote at all until a leader has rebuilt it.

This works because a leader reports only after a sync, and a candidate asks for votes only once its term is on disk. A leader that has crashed may have
[committed what its own disk lacks](without-the-leaders-disk.md), and the second round finds that at its followers. So the reports cover all that the replica can have forgotten. "Every other voter" goes by
the newest membership in any report. A replica that joins a group needs no such round: it is vouched for by
the entry that makes it a learner, and may vote once it holds that entry, even if its process restarts in between.

## When the directory goes back

Each of these recoveries can take the directory back too, while other nodes keep newer copies of it and partitions have moved on.
That needs no further command:

1. A node that starts with `--restored` first takes its peers' newest copy. It waits up to 15 s for members that do not answer, so start all nodes together.
2. The directory's leader hears from every member, or waits 5 s, and merges the copies. Until then providers, keys and members can be neither read from it nor changed.
   Every key that any copy shows as revoked stays so. A provider keeps the longer of two late-call bounds, and the stricter `needs_token` and `keys_per_item`.
3. It begins a *generation*: its version and its plans for moves skip to the time in microseconds, as Raft's terms do. So no number of the lost history is used again.
4. A copy that turns up later is merged in the same way. Where it clashes with what was done since the recovery, that stands.

The directory's word never erases a replica. One that it does not list falls silent, and is erased once its own group shows a later membership without it.
If the listed members turn out not to have the group, the directory is told where it really is. If that is where it was before a move, the partition is held.
A copy may be from a time when its node did not hold a group, or when a node that has since been removed did. Once every other voter that is still a member has answered,
`--restored` counts as a `vouch` for such a group, which goes on from the longest log that is left. Give the flag to nodes with empty folders too.
If most of the group's voters have been removed, the others go on without them. With `--replicas 1`, a removed node that is running and has a group's only copy
becomes a draining member again, so remove it once more. Either way the partition is held. The hold cannot be released until most of its replicas are on members again.
A copy from the middle of a move counts like any other, even if its node was only joining. A sole voter first asks the group's other holders, and waits up to 15 s for them.
It does so again if it is restarted meanwhile, with or without the flag.

Nodes that were down during a recovery may have a majority of a partition in the history that was given up. So after every restart, a node asks all members for their copies of
the directory before it campaigns. It waits up to 2 s for one that neither answers nor refuses the connection. If it has missed a recovery, it also asks each group's other holders first.

## An old process that comes back

A node that seemed dead may only be frozen, and wake after its successor has been rebuilt under its name and address. A copy of its disk may be
started too. If each of the two made a majority with a different peer, acknowledged writes would be lost. So starts are numbered:

1. A replica takes a higher number whenever it needs its peers' word, and puts it on every message. A restart under the witness keeps the number.
2. Each replica stores the highest number that it has seen of every member, before it answers. It passes these on, also to replicas that join or are rebuilt.
3. A message with a lower number is ignored, and its sender is told the higher one.
4. A replica that hears of a later start of its own node leaves its group, and logs `a peer knows a later start of this node`. After 1 s it asks for its peers' word again, under a new number.
5. A `vouch` outranks only the starts that its replica has heard of. If a peer shows another, the `vouch` lapses, and rule 4 applies. The hold stays. If a voter is
   still gone, `vouch` again once you are sure which process is meant.
6. A node counts towards the cluster's [level](../docs/upgrading.md#later-releases) only while its peers take it for the latest start.

So at most one of the two processes counts at any time, and only one that every other voter has answered. While the address moves between them, the other
voters serve without either. Once one is stopped, the other rejoins by itself.

## How lost writes are noticed

Disks that were put back can use a log's indexes and terms again. So each leader draws a random *stamp* for its term, and from
[level](../docs/upgrading.md) 2 puts it in every entry. A backup goes on from a partition's log only if the same leader still leads, or the
log has the very entry that was copied last, with its stamp. Otherwise it compares every task with its own copy. That is so in a
quiet partition whose log has been emptied, at each run and after each election.

The catalog is compared by its contents. The cluster must still have every key, every revocation, and each provider's settings or a later version of them.

A restored partition is finished only by the leader that took all of its tasks. After a failover the new leader is sent them all again. If a worker sets a provider meanwhile, the stricter
settings stand. If a key is created meanwhile under a name that the backup has, the backup's is renamed.
