# Fewer waits for the ledger

An effect in the fleet waits for about 3.5 writes. A study of the write's path had listed which of them a client could do without, and had built three in Go, which together took a sixth off the median.

| Wait | The study found | Now |
| --- | --- | --- |
| A Commit that is not the step's last | Safe, if the Finish and the attempt's reads await it | Built in all three SDKs as a step's option, and [taken out again](#why-it-is-not-in-this-release) |
| A lookup's `read` Mark | Safe: it lands no later | Built, for every call |
| The last Commit, or the Finish | Unsafe: "done" could be lost | |
| An idempotent provider's Mark | Unsafe: a call that was sent could be voided. Joined to the Claim it is safe, but the tool then starts before a refusal is known. | Not built |
| A lookup's `started`, with its Claim | An audit found a step stuck behind a claim in doubt | |
| The Begin, beside the thinking | Safe, but it mostly moves a wait out of the measure | Not built |

## Why a pipelined Commit is not the default

The Commit's answer is news. A bank's webhook may have said during the call that the debit failed, and `perform` then raises `NotPerformed`, on which programs try another card.
A fenced attempt hears so there too, and the claim gets its `commit_seq`. A call that returns first would tell such a program that it has paid.

I also weighed a default for protected tools alone, which return only a receipt. Their callers catch the same errors, and frameworks save the receipt at once. So the step must say that it can wait for such news.

## Its rules

- Only a first attempt pipelines. A retry is answered from its step's [book of calls](call-book.md), and is rare.
- Only a plain call does: it has read its token, is not pending, has named no other amount, and needs, follows and finishes nothing.
- Until the Commit is answered, the attempt makes no provider call and sends only plain claims. The same client's reads of the task wait too.
- If the Commit fails, so does all that follows, as `Fenced` or `Ended`. Its own error could pass for the refusal of the later call.

The next claim has to go beside the Commit. Otherwise a step that makes two calls in a row would only wait a little later.

## What was checked

All of this went out with it. `TestExhaustivePipelinedProgramEndsAsOneThatWaits` had each such claim judged before the Commit, with every way of failing, and with the Commit lost.
Programs of three calls made 954,000 runs. Four were wrong, in attempts that had made no call and so had pipelined nothing. The test then left such runs to the other checks.

**It caught one design of mine.** For safety I had the SDKs resend a claim that was refused while a Commit was out. At level 7 the ledger remembers a refused `seq`, so the copy turned a refusal that may pass into a final CONFLICT.
The scenarios had passed, since on one connection the Commit comes first. So the SDKs left that to their usual loop, which raises the `seq`.

Half the steps of wayfarer's generated workloads were pipelined, with six clean audits, and ten scenarios held all three SDKs to the same order.

## What it gains

`bench/fleet.sh`, side by side on twelve cores each of one quiet machine, with one disk and the nodes of be70de06. The two swapped cores between runs. All audits were clean, and nobody healthy was fenced.
The wait is all the time that an agent is blocked, so a wait for a Commit counts for the request that it holds up.

| ms, three runs | Waiting | All steps pipelined |
| --- | --- | --- |
| Calm p50 | 14.4, 12.4, 11.4 | 12.5, 11.5, 10.3 |
| Calm p99 | 52, 32, 24 | 35, 29, 26 |
| p50 after the loss | 25.3, 24.6, 18.2 | 20.9, 20.2, 16.0 |
| p99 after the loss | 80, 74, 43 | 82, 67, 50 |
| p99 of the whole run | 98, 96, 85 | **159, 157, 167** |

So it takes 7 to 18% off the median, and nothing off the p99 after the loss. The whole run also has the frozen node's return and the drain. Its p99 was worse each time, and **I did not find out why**.

## Why it is not in this release

The whole of it is commit 21646466, which the next one reverts. Two things are missing:

1. The cause of that p99. The 30 s after the loss had a p99.9 of at most 121 ms, so the slow effects come later. Start with a report's series, around the node's return.
2. The simulator's agents do not pipeline. `agent.call` could send its Commit from an actor of its own, and wait for that before its next call.

## The lookup's Mark

A tool that reads its token now waits until that Mark has been written to the socket, and not for its answer. A lone Python caller's step went from 12.6 and 11.8 ms to 11.5 and 10.2, on a busy machine.
That is one call in twenty of the fleet, where I did not time it.

A worker that is killed from outside is no worse off, since the Mark lands when it would have. One that dies of its very next line may be: of 120 that killed themselves there, one left a claim for a person, against none before.
No answer is wrong either way.

## What is left

| A step that thinks, and makes one call | Writes that it waits for |
| --- | --- |
| By default | Begin, Claim, Commit and Finish |
| Pipelined, if it thinks again after the call, as built | Begin, Claim and Finish |
| With `finish` on the call | Begin, Claim and Commit |
| The floor: one before the call, and one before "done" | Two, as a step of one call has |

An idempotent provider adds a Mark to each, and so does a lookup provider without `needs_token`.
