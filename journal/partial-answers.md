# "Could not tell" is no answer

Model testers found a dozen bugs in the operator's tools of 0.9.0 with one cause. Some part could not tell, or had not been asked, and that was returned as yes or no.
Most hid because the tools were tested on three nodes, where every node holds every partition. The rule now: on such an answer nothing is released, deleted, cancelled or recorded as done.

## A hold of some partitions

| Option | Result |
| --- | --- |
| Held if every partition is | 0.9.0. 29 of 60 retries charged again ([XO2](bugs/XO2-a-partial-hold-passes-for-none.md)). |
| Held if any is | Not built. A partition that has forgotten nothing would be sent pending lines and cancellations that only a hold justifies, and its ordinary pending lines would block the others' release. |
| Each line by its task's partition | Chosen. A line with no task may be of any partition, so it counts as held. |

The note of left lines is sent to every partition by the node, and not by the command. So the `reconcile` of 0.9.0 gains it too, and the API is unchanged. It costs one log entry in each held partition, twice a run.

## Files that no manifest names

A run may delete them only if its manifest is the newest and whole. It cannot know that at its start, so it looks for signs of the opposite: the manifest is a state, a later state exists, or a state is damaged.

| Option | Result |
| --- | --- |
| Refuse to write to a repaired folder | Not built. The manual's repair would end the backup's history. |
| Always wait until the run has caught up | Not built. A run that dies in a large merge leaves a copy of the files, and each restart would add one until the disk was full. |
| Wait only on those signs | Chosen. |

My first design gave a state that was taken in a digest in the next manifest. That would have signed whatever someone had put in the folder. It gets none, and `restore --at` checks its own signature.

In a bucket, the proof of being the writer is a conditional write after the listing. Reading the manifest is not enough: a later run may have uploaded files, and be about to replace it.
That proof needs every manifest to differ from the last, which was [XO7](bugs/XO7-a-second-backup-evicts-a-first-copy.md).

## A late envelope

A node reads a peer's clock from an envelope, as if that had just been sent. One that waited for 8 s looks like a clock that is 8 s behind.

| Option | Result |
| --- | --- |
| Skip the vote for 0.5 s after a pause | 0.9.0. The stale readings counted for 2 s ([XC2](bugs/XC2-a-pause-passes-for-a-clock-set-back.md)). |
| Drop the readings of that half second | Not built. An envelope can also wait in a paused sender, or on a link that was cut, and this node has then had no pause. |
| Believe only the pong to a recent ping | Exact, but needs a new field and a second rule for 0.9.0's peers. |
| Believe a step back once it has lasted | Chosen. Two readings a second apart must show the same distance. Late envelopes come in a burst, and their distance shrinks. A real step back of most clocks is followed a second later. |

By the code, the false step did this besides the PARTIAL sum. For about 1.5 s the node's time was 8 s early, while it had no majority and so could commit nothing.
It could have taken a key that had just expired for valid, for reads that need no leader. Deadlines and retention count time served, and a step back only puts them off. No limit's period can have been counted wrongly without a commit.
A cluster that has stored such a step keeps it, since it cannot be told from a real one.
