# Closing tasks, and finding the claims that wait

## The problem

A task had no end: a retry a year late could still book, and nothing was ever deleted. A claim that needed a
person could be found only by someone who knew its task. The aim was a history and a list that open within 200 ms
with a million stored tasks, on a node whose one loop also serves every write.

I built one design for each part. The alternatives below were reasoned about, not built or measured.

## Closing

**Who cancels.** A client could cancel effect after effect through an attempt of its own, but then the work ends
when the client does. So the close is a fact in the task, and the finding that ends one cancellation begins the
next in the same write. A new leader needs nothing but the claim that is CANCELLING.

**A doubt holds up what is older.** Going past it would cancel sooner, but an older effect may be what the newer one
depends on, and "newest first" would then be a guess.

**FOUND claims.** With no attempt left, one would wait for ever. Cancelling it would let an agent's key cause
cancellations, so a close that keeps commits it, under epoch 0.

**Bounded steps.** The cancellation walks the effect list backwards, and a task may have 400,000 entries that need
nothing. One command looks at 128, and the leader proposes another while there is more.

**A new refusal.** Orchestrators take FENCED as a reason to retry, so `Begin` gets CLOSED. Old attempts still get
FENCED, which every SDK already stops on.

## Retention

The period is part of the close. A setting for the namespace could be changed afterwards, which this cannot, but
each leader would act on its own cached copy, and a stale copy would delete data. Due tasks are listed in the store by
time, so none stays in memory. A tombstone replaces the task's first chunk, which makes all its other records dead at
once. They are deleted 4,096 at a save.

## The list

Each leader indexes its waiting claims by age, and a page is a merge of one linearizable read of each partition.
Stored tasks play no part. With many partitions each is asked for less than a page, and the merge stops where the
first of them did.

## Measurements

`go test ./test/api -run '^$' -bench Review -benchtime 200x -tasks 1000000 -big 400000`. Three nodes and the client
shared two cores of a busy Xeon VM. There were 5,000 claims waiting and no other load. Every node was restarted
first, but the operating system's file cache was warm. Times are ms at the client, median / worst of 200.

| | 12 partitions | again | 1,200 partitions |
| --- | --- | --- | --- |
| the history of a random small task | 0.7 / 3.0 | 0.6 / 2.7 | 0.8 / 5.9 |
| 200 events of the big task, oldest first | 1.4 / 5.1 | 1.2 / 3.0 | 1.1 / 9.9 |
| the same, newest first | 1.5 / 7.9 | 1.3 / 12.3 | 1.1 / 7.5 |
| waiting claims, 100 | 2.1 / 12.0 | 1.7 / 9.5 | 17 / 47 |
| waiting claims, 1,000 | 7.9 / 18.9 | 5.9 / 11.5 | 19 / 88 |

In the last column the big task had 10,000 effects. In the second run, 100,000 tasks were closed in 14.7 s and the
last of them had shrunk 2.9 s later. While the big task's records were being deleted, reads of it took at most 4.6 ms.

## What went wrong

- At first the close acted after a command had built its answer. A `Settle` then showed FOUND for a claim that was
  already COMMITTED, and its repeat showed something else. I saw this while extending the property test, which
  requires equal answers.
- A history cursor is an offset in the stored facts, and one that pointed into the middle of a fact would have been
  read as corruption, and stopped the node. It is checked against the facts of its chunk.

## Still open

- Of a zombie's refused requests, the history has only its `Commit`. Recording the rest once each needs state for each
  ended epoch, and a late copy of a request would pass for a zombie's.
- A cancellation costs a round trip to a worker and the provider, so a task of 400,000 effects takes as long as 400,000 of those.
