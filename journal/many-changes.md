# Tasks with many changes, amendments or needs

## The problem

A node does nothing else while it applies a command. A review found two shapes that cost so much that healthy leaders were replaced: 100 amendments of
each of 50 effects, and claims that each need the same 1,000 effects. The seven rules then added loops over a task's changes. I read each of them,
and wrote a shape for those that could grow. `scale_changes_test.go` counts what a command looks at, at two sizes.

## Reading old claims

Both reported shapes read the same archived claims again and again: a grant, a record, the latest fact and the attempt, for each part or need. An amendment
did so three times, once only to count its parts, and it read receipts that the answer then left out.

One cache for each partition now keeps the claims and payloads that commands have read. It replaced a small one that each task had for refusals.
A cache in each task was the first idea, but 40,000 tasks could each have filled one. It has two generations of up to 8 MiB or 10 s.
A claim changes only while it is resident, so dropping it from the cache when it becomes so is all the invalidation there is.

`BenchmarkChanges`, on the real store and a shared host, single runs:

| | Before | With the cache | Claims shared, not copied; large payloads kept too |
| --- | --: | --: | --: |
| 100 amendments of 50 effects | 13.5 s | 1.4 s | 1.0 s |
| 100 of 2 effects, with receipts of 256 KiB | 5.1 s | 0.75 s | 0.15 s |
| A claim with 1,000 needs | 9.4 ms | 3.3 ms | 1.9 ms |
| A Begin that inherits 10,000 claims | 55 ms | 38 ms | 20 ms |

I had copied each claim out of the cache to be safe. The rules already cope with shared claims, since resident ones are shared.

## Loops that grew

A round of `BenchmarkShape` at size 10,000:

| Shape | What was scanned | Now | Before | After |
| --- | --- | --- | --: | --: |
| Old steps after many cancels | All changes since the step began | The changes to its own effects, if those are fewer | 709 µs | 66 µs |
| The retry of a step with many cancels | Its own changes, three times a claim | Lists of only those by others, and a search from its view | 119 µs | 15 µs |
| The retry of a long step, in a task with needs | Its claims, at each Finish | Nothing, unless some effect is listed | 147 µs | 79 µs |
| Needs on a calendar with many cancels | Each change of that kind, read from the store | An index of changes by span | 34 ms | 33 µs |
| A budget with replacements under way | Each replacement, at each claim | A sum that the fold keeps | 21 ms | 22 µs |

A change's record in the archive gained its span, and whether it is an amendment. No fact changed.

## A retry in a storm

An expiry, a briefed retry, a refusal, a check and an adoption took 81 to 97 µs and 25 KB, ten times a plain effect. Listing the dead step did not show in the profile.
The words did: each payload became runes, then a string, and was tested against three Unicode tables. One pass over the bytes makes it 36 to 39 µs and 10.6 KB.

## On a cluster

`bench/stalls` has a case for each. The host was very busy, and "after" gives the range of three runs, between which other changes landed too.
Bystanders should wait at most 50 ms at p99.

| Case | Took, before | After | Bystanders' p99, before | After | Elections, before | After |
| --- | --: | --: | --: | --: | --: | --: |
| `amendments` | 17.6 s | 2.4 to 3.0 | 124 ms | 37 to **65** | 5 | 0 |
| `amended-receipts` | 10.6 s | 5.3 to 6.7 | 477 ms | **153 to 228** | 5 | 0 |
| `needs` | 9.0 s | 1.9 to 5.0 | 351 ms | 19 to **140** | 12 | 0 |
| `after-changes` | over 30 s | 1.0 to 1.5 | 60 ms | **54 to 104** | 0 | 0 |

`amended-receipts` and `after-changes` missed in every run. In their profiles judging is under a tenth of the CPU. The first moves 1.3 MB in most
answers, and spends more on touching new memory, encoding and the log. `needs` passed in the last run, the slowest of the three.

## The cases that still missed

On cores of their own, and after the front door stopped making garbage:

| Case | Bystanders' p99 | Cause | Then |
| --- | --: | --- | --: |
| `needs` | 9 ms | | |
| `amended-receipts` | 60 ms | Encoding answers of 1.3 MB. The ledger was a tenth of the CPU, and I changed nothing for it. | 7 ms |
| `unknown-tokens` | 52 and 88 ms | 150,000 refusals a second took both cores. | 5 ms |
| `after-changes` | 27 to 106 ms | `Saved`, in one piece, and the size of a spill | see below |

**Unknown tokens.** I first blamed the searches beside the loop, and ran them one at a time. That gave 105 ms. The flood is a closed loop, so what counts is how soon it is
answered. A report whose token has no task now waits in the retries' lane, which gets only spare time: 4,500 a second. The price is that such a flood shares that lane with real retries.

**A wide task's save.** `BenchmarkLongSave` had `Saved` at 126 ms after 30,000 finishes. I put that down to dropping claims from the index of slots, as the cluster's profile
showed, and spread that over later commands. The benchmark still said 116 ms. The rest was a copy of every resident name at the first trim, which comes late when every block holds an open grant.
It is now made when the task stops being small, and `Saved` takes 12 ms on a busy host. A spill still cannot be cut up, since its records must all be as of one fact. It takes 5 to 8 ms when
checkpoints keep up, and 50 for 30,000 finishes.

**`after-changes` is not mended.** Since then it has met its limit in 4 runs of 11, with a p99 from 20 to 116 ms, a worst wait of 132 ms and no election. In the bad runs a save of
the usual size, or one command, takes 20 to 58 ms, so it is not the amount of work. I suspect a collection over the 60,000 resident claims, or first touches of
new pages, and have shown neither. `unknown-tokens` had one election in one later run, with a p99 of 13 ms, while race tests ran on the host's other cores. I did not find its cause.

**A hold** fenced all of a partition's attempts in one entry. It now fences 256 in each, and the ledger fences a task's own before it judges any command of it. I first meant to fence
before logging the hold, and refuse all else meanwhile. That would have lengthened the time in which the log shows no hold. No case of `bench/stalls` has a hold, so only a test that counts shows this.

## What still grows

- A retry's Begin costs as much as what it inherits and was handed, which it must show and record.
- A Finish looks at each of its step's claims while the task has a listed effect, and at each replacement that the step has under way.
- A claim looks at each effect that its step asked to cancel after another had.
- Each answer about an amended effect carries its chain, with up to 1 MiB of receipts.
