# A processor for the log's lane

## The problem

After a rack's loss a survivor never used more than about 1.7 of its 2 cores, though requests waited for hundreds of milliseconds. An execution trace showed
the shard and the readers runnable for two fifths of the time.

Counting system calls explained it. The log's lane waited in a sync 550 times a second, for about 0.7 ms each, and Go's monitor woke only 300 times. The monitor takes a
processor back only if it sees the same call at two looks in a row, and it backs off to 10 ms while it finds none. So the lane mostly kept one of the two processors
through its sync, with nothing to compute.

## Options

The variants took turns every second within one run of `fleet-secure.json`, so they met the same noise. The machine had a load of about 50. Figures are the wait of a `Commit`, in ms.

| | Calm: p50, p90 | With a node lost: p50, p90 |
| --- | --- | --- |
| Two processors | 3.6, 5.8 | 7.9, 18.4 |
| Linux's asynchronous write, with an eventfd in Go's poller | 4.3, 7.5 | 7.6, 12.8 |
| **Three processors** | 3.2, 4.4 | 6.8, 13.6 |

The asynchronous write frees the processor too, but its end is noticed only at the next poll. It is in the commit "Wait for the log's direct write in Go's poller", and the next one removes it.

A second run, with three processors unless it says otherwise:

| | Calm: p50, p90 | With a node lost: p50, p90 |
| --- | --- | --- |
| As above | 3.1, 4.4 | 5.2, 7.8 |
| A busy shard goes on reading its peers itself | 3.2, 4.9 | 6.1, 30.7, though collections may have fallen in its seconds |
| Followers' entries do not wait for the round's sync | 3.0, 4.6 | 5.1, 9.0 |
| **The shard and the readers no longer yield to the poller** | 3.0, 4.4 | 4.7, 7.2 |
| That, with four processors | 3.0, 4.4 | 5.1, 7.7 |

So the spare processor also replaced a mechanism. Only handshakes and keep-alives still yield. In large batches, two pairs gave 71,800 against 80,100 effects/s and 64,400 against 61,400, which is no difference.

Under a container's quota a third thread can use the quota up early, mainly during a collection. That was not measured.

## What failed

- **Longer rounds when commits are slow,** at a third of a commit's time and up to 3 ms. In three pairs on a separate machine an effect cost 916, 779 and 845 µs with it, and 941, 794 and 849 without.
  The waits did not differ. The commit is "Lengthen the gap between rounds when commits are slow".
- An earlier trial of four processors had shown nothing. It ran during a storm that needed more CPU than there was, for a reason that [the rush](rush.md) gives.
