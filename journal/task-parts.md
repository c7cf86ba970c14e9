# The parts of a task

## The problem

`Task` had 357 methods, and `call` embedded it with 126 more. Any rule could call the fold or a save, and the fold could call any rule. That the fold judges nothing,
on which rolling upgrades rest, was only a comment.

## What was done

A throwaway program listed what each method reaches and which fields it uses. The methods fell into layers with almost no cycle, so each layer became a type that embeds the one below.
The compiler then found the calls that cross, and those now name the part. No body changed otherwise, and the benchmarks are as before.

| Part | Methods | |
| --- | --: | --- |
| `factLog` | 34 | Facts as bytes, and the store's keys |
| `taskState` | 58 | Finding steps and claims |
| `presenter` | 15 | Messages and reads |
| `rulebook` | 133 | Judging |
| `folder` | 43 | Applying facts |
| `archivist` | 24 | Saving and loading |
| `Task` | 47 | The exported methods, and resting |

Budgets needed nothing of claims, so they became a package.

## What was not done

In this first step, a package for each part would have meant exporting nearly every field of a claim, a step and a fact, which all parts share. Files stay by subject, so a rule and
the fold of its fact are read together. The rulebook is still large. It could be split by rule, but the rules call each other in both directions.
The folder and the archivist embed `Task`, so they could still ask it for its rulebook; they cannot do so by accident.

## Packages, in 0.9.0

`ledger` had grown to 32,514 lines of source, and [a review](core.md) had asked for `turns` and the task's storage to leave it first. A throwaway program listed what each declaration
reaches. 6,500 lines reach no claim, step, fact or task. Those that make a subject of their own became packages, by a second program that renamed with the compiler's types.

| Package | Lines | Has | Sees of a task |
| --- | --: | --- | --- |
| `requests`, `limits` | 1,247 | The checks and defaults of requests, and what one means by itself | Nothing |
| `taskstore` | 746 | Keys, chunks and their heads, scans, the archive's filter, the list for upkeep, tokens and routes | One function, which measures a fact |
| `turns` | 696 | The book of turns, the order of calls, a person's answers, and what a yes covers | Four questions |
| `compact` | 254 | Maps that are one array while they are small | Nothing |
| `naming` | 208 | `Normalize`. The gateway, the proxy and `reconcile` had called `ledger` for it. | Nothing |
| `samejson` | 196 | Whether two requests are one | Nothing |

That leaves about 29,900 lines, with the fixes that landed meanwhile. Nearly all of the fall is separation. `deadcode` found one dead function, and `duplicates` one real repeat, of six lines.

No transcript changed, and the stored folders of earlier releases open as before. All eight cases of `BenchmarkEffect` make the same number of allocations, such as 26 for a leader's
lone booking and 2 for a follower's. Their times differed by a factor of two in both directions on a busy machine, and say nothing.

My first `turns.Judge` held its task as an interface. Each use then allocated, which added 2% to the allocations of the transcripts with turns. A type parameter ended that.

| What stays in `ledger` | Why |
| --- | --- |
| A turn's dry run, about 1,200 lines | It runs every rule of claims on planned effects, and edits their verdicts. Its interface would be the whole rulebook. |
| Opening, pausing and resuming a turn | They record facts, work out views and word refusals. |
| The coding of facts and summaries, spills and loads, about 1,500 lines | They read and write nearly every field of a claim and a step. Moving them means exporting those to every rule, which would protect nothing. |

So the rules of money, changes and retries are still one cycle of calls. The next step is the one that the review named: make a claim's status private to the core.
