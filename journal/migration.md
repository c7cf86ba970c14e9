# Opening the first release's folders

## The problem

Format 1's log holds commands, and format 2's holds facts. The state is written behind the log, so after a kill the last
seconds exist only as commands. The first release may have acknowledged any of them. And no node alone knows which of its
entries are committed. Format 2 also puts a hash in front of each task's keys.

## The log

| Option | Why not, or why |
| --- | --- |
| Demand a clean stop, with an empty log | A killed node could never be upgraded. |
| Rewrite the log's entries as facts at the start | An entry's facts depend on those before it, which a new leader may overwrite. A rewrite also needs its own crash safety. |
| Judge them with the new ledger | Its rules changed in this very release: names, tokens, the first fact's version. An acknowledged Claim would get another token, and its Commit would be refused. |
| **Leave them, and judge each by frozen rules when it commits** | Raft already decides what is committed. A new leader's first entry is the barrier, and no entry is rewritten. |

Only the last was built. The frozen rules are a second, plain implementation: maps, whole histories, no answers. A copy of
the ledger would have brought its archive, shelf and replies along.

A second implementation must be shown to be the same. A recorder, added to a copy of the first release's tree, runs that release's own
random traffic and writes each entry with the bytes that it added. On 1,000 runs (479,908 changes to 3,003 tasks, of which 1,564 shrank) and about 400,000
directory entries, no byte differed. Eight runs are kept as the lasting test. Coverage showed that those never asked a task to shrink while a claim was open, so that
is scripted, as are the limits on decisions and a cancellation of more than 128 effects.

The price is that the judge reads a task's whole history, on the loop. A node whose log named 100 big tasks spent 3.4 s on that, once.
The old summaries would avoid it, but then their format and the archive's would have to be frozen too.

## The state

A node of the first release wrote 3.6 million effects in 12 partitions: 3,058 MB, of which 51 MB were tables and the rest values. These are single
runs, on a 32-core virtual machine with a load average of over 30 from other work.

| Old keys are deleted | Time | Largest size of `state/` | Size 10 s later |
| --- | --: | --: | --: |
| By one range deletion after each group | 33.9 s | 4,658 MB | 3,102 MB |
| Also one by one, with each copy | 31.9 s | 4,578 MB | 3,098 MB |

I expected the second to need far less room. It does not, probably because a value's space comes back only when its file is rewritten. So the first
stayed: a group has either all its old keys or none, and a restart needs no cursor.

A folder keeps both format markers until the migration is durable. Looking for old keys would not do: a later hole can span the
empty range where they were, and would pass for lost tasks.

## Damage

A hole in format 1's keys is a range of names, and in format 2 those are scattered by their hash. A hole within one task moves with it. Any other
becomes a hole over all the group's tasks, or a lost task would pass for a new one and book again. If every replica of one partition has such a hole, none can
mend the others, though their records are still on disk. Curing that needs peers to compare ranges of old names, and was not built: keys were under 2% of the bytes.

I guessed that three damaged replicas with states at different points would wait for each other for ever, since commands cannot be replayed over a
later state. They did not, in either order of stopping: the newest mends from older pieces, and the others renew their states from it.

My first test of bad keys flipped a bit in a table's first block, and the node set its whole folder aside. That block also holds the groups' marks, and format 1
has no second copy of them. Both cases now have a test.

## Bad blocks

The first release never checked data that nobody read, so the migration may be the first to find damage. Format 1 has no parity to mend it from.

| The block held | The node takes from its peers |
| --- | --- |
| Tasks' records (98% of the bytes) | Those tasks, even if every node has such damage |
| Tasks' keys | That whole partition, since it cannot tell which tasks are missing. Some replica of it must be free of this kind of damage, or the partition stops serving until you [salvage](../docs/recovery.md#salvage). |
| The partitions' positions in their logs (a table's first block) | Everything. Its own files go to `damaged/`. If that hits a majority, [salvage](../docs/recovery.md#salvage) the folders. |
