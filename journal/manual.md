# A manual that a newcomer can read

## The problem

The README and docs/ had 81,600 words in 45 pages, by `wc -w`. Each fix had added a clause. protocol.md alone had 11,800 words, and its two diagrams were in the page that newcomers should not need.
Three SDK guides said the same things in 9,800 words, and had drifted apart. A model that played a new user could not tell when two calls are the same, which bound to choose, or which limits applied to it.
It met "guard", "unfounded" and "level 4" before any page had defined them.

## Options

| Option | Result |
| --- | --- |
| Tighten each sentence | Not tried again. Earlier rounds did that, and it is how nouns became pronouns. |
| Move the rare rules to an appendix | Rejected. It keeps a second copy of the code's comments, which must then be kept in step. |
| One folder for each reader | Rejected. About 150 comments, alerts and generated files name pages, and the README's table sorts them as well. |
| Rewrite each page from what its reader must decide or do | Chosen. |

A fact stayed if a user acts on it, or would be surprised by it. For the rest we read the protos, the comments of the package concerned, the SDKs' doc comments and the commands' help.
The wrong guess was that much would have to move there. Nearly all of the protocol's rare cases were already beside their code, often with an example in numbers. The test rigs were the exception.

## The outline

| Reader | Pages |
| --- | --- |
| Newcomer | README, concepts (with both diagrams), trips |
| Agent author | sdk, naming, providers, money, loose-ends, accounts, frameworks, mcp, stripe, testing, observe-only |
| Support and finance | review, search, feed, reconcile |
| Operator | operations, deployment, security, monitoring, backup, recovery, upgrading, storage, sites, standby |
| Author of a client | api, protocol, turns |
| Evaluator | promises, performance, comparison |
| Contributor | architecture, simulator, wayfarer |

That is about 40,000 words. trips, comparison, architecture and monitoring were left almost as they were.

## What moved where

| From | To |
| --- | --- |
| python-sdk, typescript-sdk, go-sdk, tracing | sdk.md. Vercel, Stripe and the testing kit joined their subjects' pages. Rare options were already in the doc comments. |
| cli | Each command's `--help` had its flags already. The rest is in operations, review and search. |
| console | A section of review.md |
| slow-machines, and recovery's timers | A section of recovery.md. The constants have comments in `peers`, `balance`, `lanes` and `replica`. |
| failures, scale, and figures on other pages | performance.md. Older and minor runs are in [release-figures](release-figures.md), [earlier-figures](earlier-figures.md), [scale](scale.md) and [storm-control](storm-control.md). |
| protocol: fields, dry runs, settings, paging | Already in `ledger.proto` and `review.proto` |
| protocol, loose-ends: rare cases of repeats, views, reports, imports and lineages | Already in `internal/server/ledger` and its transcripts |
| api, operations: shares of memory, and shedding | Already in `frontend/limits.go`, `budget`, `memory` and `sched` |
| providers: when chores are due, and who gets them | Already in `chores` and `shard/standin.go` |
| simulator: checks and anchors | New comments in `sim.go` and `anchors_test.go` |
| wayfarer: the audit's items, and the report's keys | New comments in `audit/result.go` and `report/report.go` |
| promises: violations, gaps, and each rule's transcripts | New comments in `test/promises` and on `TestScenarios` |
| upgrading: bad blocks; deployment: what was checked | [migration](migration.md) and [deployment](deployment.md) |

The lists of test names under each promise were dropped, since the tests are named after the promises. So was a known issue that had been fixed, OR12.

## What CI runs

The Python blocks of the README, trips, sdk, frameworks, stripe and testing run, and so do the TypeScript blocks of every page. The old Go guide's code was never compiled. The new one's is the end of `examples/go/card`, which a test runs.
The MCP configurations and the nginx listener are taken from their pages. The shell commands are not run.

## A newcomer's trial

A model that had read only the manual wrote a trip in Python: a hold, a room, a flight, a capture, a refund, and then a change of room. It ran unchanged.
Eight trips were killed at different points and retried with other choices. Each ended with one room, one flight and the right charge, and `spending` equalled the providers' books.
It had to guess what `checks.fencing` takes, and how to pay for a change after a capture. A wait of 10 s behind another step's FOUND refund was explained only in the protocol.
With an idempotent bank, its check [refunded the wrong amount](bugs/QB40-a-check-repeats-the-sales-total.md).

It also ran the operators' commands on loopback. Four blocks failed as written: `standby init` lacked its two keys, the salvage's `restore` lacked `--unsigned`,
and `import` and `account require` named things that had not been set. The manual did not say that a restore forgets the number of partitions. All of these are mended.
On two starved cores, a standby of 300 partitions had not finished its first copy from 48 after a minute. With 15 from 6, the switch worked.
The blocks for systemd, Kubernetes and nginx were not part of the trial.

## Keeping it short

When a fix changes a rule, rewrite the rule's sentence, and put the rare case in a transcript and a comment. If the sentence needs a second clause, it probably needs an example in numbers instead.
