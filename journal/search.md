# Finding and adding up

A customer quotes a confirmation number or a name, and never a token. Finance asks what was spent at one provider in a period. Both meant reading every task from outside.

## The index

| Option | Against |
| --- | --- |
| A record in the store for each word | It about triples the records of a booking, and they land at random, so compaction rewrites them. |
| A filter in each of the store's files | It ties the search to the store's format, and each replica would parse every receipt. |
| An outside search engine, from the feed | The feed has no subjects or receipts on purpose, and erasure would not reach there. |
| **Hashes in batches, which the leader sorts into runs** | A search reads a 256th of every run, so it grows with the data, though slowly. |

Only the last was built. It rides on the [feed](feed.md)'s batches, so it needed no new way to be replicated or moved. Runs are never merged.
A posting only names a task to read, and the task decides. So a collision or a stale posting costs a read, and can never give a wrong answer or show an erased task.

It is off by default, since a leader must scan each receipt. Without it the same search reads every task, so the console works on a small cluster with no setup.

## Sums

Counters for each provider and hour would be quick, but would be a second set of books that a restore or a correction could set at odds with the entries.
So sums are always made from entries: from the feed's batches if they cover the period, and else from the tasks.
Whether they cover it is a question of clocks, which was [got wrong](bugs/KY1-sum-misses-entries-after-the-clock-goes-back.md) at first.
That fix left a new feed's first second uncovered. A leader that has judged every entry since it raised the ceiling now goes by its own latest stamp.

## Speed

`bench/find` booked once in each of 13,254,209 tasks, on three nodes of six cores on a quiet 32-core EPYC, with room in memory for their files. The cluster was then idle.

| Through the API | Took |
| --- | --- |
| A confirmation number, 11 times | 26 ms (25 to 39) |
| A traveller's name, 11 times | 51 ms (49 to 61) |
| The exact sum of all the entries, from the feed, once | 0.86 s |

With no feed to cover the period, one node on two shared cores added up 435,927 tasks in 6.6 s. A cold disk has not been timed.

`bench/old-store/run.sh search` then drove the console in Chromium, at 20 million tasks. One node of two cores and 1 GiB held them all, and took 6,000 effects/s meanwhile.
The browser and the load shared those cores and one more, on a busy machine.

| In the browser | Took |
| --- | --- |
| A confirmation number, 11 times | 287 ms, at worst 504 |
| A traveller's name, 11 times | 384 ms, at worst 501 |
| One provider's totals, out of 20 million entries | 5.0 s |
| The download of its 200,000 entries | 6.8 s |

Both downloads matched what the driver had booked, and an erased task was found by neither text. The first run found [SG3](bugs/SG3-totals-under-a-garbled-provider.md).
In two earlier runs the script looked at the page only every 500 ms, and its worst search was 1,027 ms, just after the node's start.

## What a reference is

At first only runs that looked like an id were searched, to keep the index small. That [denied receipts that were on record](bugs/TL5-search-denies-a-receipt-on-record.md).

| Option | Against |
| --- | --- |
| Widen the pattern to groups and four capitals | The next format is missed, such as `wxyz`. About one Stripe id of 24 characters in 70 has no digit. |
| Read every task unless the text looks like an id | Every search for a name would. |
| Index each run of words in a row | A sentence of n words has n²/2. |
| Index each run's first 12 bytes | Serial numbers differ at the end, so one term would name thousands of tasks. |
| **Index each word, and the last 12 bytes of each run of words** | A word in a sentence adds about three terms. |

A random test checks that the index has a term for whatever the comparison accepts. A receipt that is too long gets a term that every search looks up, so a limit costs time and never an answer.
With the index on, `BenchmarkAnEntryOfOneEffect` went from 3.3 to 7.0 µs, in one run each on a busy machine. The timings above are from the old rules, and were not repeated.

A leader of 0.8.0 writes postings by the old rules and keeps fields that it does not know, so a version on the index proves nothing while such a leader may follow.
An index is therefore read again from level 7, and is not used before. Each plain word is still a term, so an old leader finds nearly all that it did. It can miss a reference that touches an accented letter, as 4471 does in Zürich4471.
