# Taking the replica apart

## The problem

`Replica` had 69 fields, most in structs that were embedded in one receiver, so any method could touch any of them. It had three unit
tests, which filled in its private fields by hand. Messages that we make up for the Raft library were in four files, and nothing but the
simulator would have noticed if a new version of the library took one differently.

## What we did

Five packages now hold the rules, and none can see the `Replica`: `raftdriver`, `standing`, `election`, `members` and `snapshot`. Named
fields in one package would have been less work, but only a package stops the next change from reaching in.

The simulator gives each run a fingerprint of every envelope and reply and its time. A pure refactoring must keep it, and seeds 1 to 3,000
did, for each of the two steps. The first attempt did not: 11 of 300 seeds differed. I had moved the noting of a hold into `standing`,
past the replica's question whether the machine honours it already, and the directory always does.

Mending and the search for lost entries followed later, as `mending` and `refetch`, with the fingerprints of 1,600 seeds unchanged. What is left in `Replica` is
the way of an entry: proposing, storing, applying and saving. Those share the applied index and the proposals, and are tested through `partition`'s groups and the simulator.

`Storage.Entries` still breaks its contract, by returning nothing while catching up is paced. The library has no other way to hold back a
follower that it is probing. The driver now owns that, and tests both sides of it.

## Sharing the log

With shards, another loop may seal a frame or compact the log between any two calls. The simulator runs one pass at a time and cannot show
that, so these came from reading each use of the log. Two tests race a compaction against the second and third, and often fail without the
fix. No test covers the others.

| Use | What could happen | Now |
| --- | --- | --- |
| An append, its hard state and the standing | After a crash, entries of a term that the log has never heard of | One frame |
| A page of the log for a backup | Compaction after the check of its position, and a silent gap | Compaction is kept out |
| Telling a peer that an entry was never here | It was compacted between two reads, and the peer drops a committed entry | The log's start is read last |
| Opening replicas | The first write arms the witness before every group has staged its loss of trust | All must be open before it |

## Raft hears late of what is applied

The library learns that entries are applied only at the end of their batch, and the replica applies a batch in slices. Two things follow.

- It reads the batch again in order to campaign, so the log must keep it even if a checkpoint shows it. I found that by reading.
- Until then it turns a change of members into an empty entry, and returns no error. The leader took that entry for its oldest proposal
  and crashed. One of the 750 seeds of the tests met that once slices were bounded by time. The driver now holds the change back.
