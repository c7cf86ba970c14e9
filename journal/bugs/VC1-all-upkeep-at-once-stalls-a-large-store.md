# VC1: all upkeep at once stalls a large store

Status: fixed, as far as one run of its case shows. [L205](L205-retention-keeps-memory-short.md) is the likely cause, which the first logs cannot prove.

A model reviewer found it by reading the manual and the journal of 0.7.0. New work falls from 6,000 effects a second to 14, and has not recovered after 16 minutes. Erasure does not end. A killed node takes 181 s to be whole. Of 84 unexpected answers only ten were printed, and no reads were checked afterwards.

**Trigger.** 20 million tasks on nodes of 1 GiB and shared cores, with retention, erasure, a backup and a rebuild at once.

**The reviewer's view.** Bug, not traced: repeat it with profiles, and give all jobs one budget.

**The second run,** at 4f2abc61, had two cores for each node, payloads of 32 bytes, and a busy host. After `bench/old-store/run.sh fill` came `settle calm together calm calm calm calm kill reads`.
The first case had also run each job alone before.

| Phase | Seconds | Effects a second | p99, ms | Shed | Wrong |
| --- | --: | --: | --: | --: | --: |
| Before | 15 | 6,023 | 14 | 0 | 0 |
| All jobs at once | 422 | 5,991 | 75 | 438 | 0 |
| The last erasure | 23 | 6,014 | 20 | 0 | 0 |
| The next minute | 60 | 5,989 to 6,053 | 10 to 19 | 0 | 0 |
| Until a killed node was whole | 4 | 5,842 | 14 | 0 | 0 |

The longest wait was 5.2 s. None of 31,403 reads failed. The logs show ten rounds of erasure that passed their 80 s, the longest at 174 s, and one node that handed its leaderships over.
