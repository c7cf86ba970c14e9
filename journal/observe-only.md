# Observe-only mode

A fleet that is already running cannot learn whether its names are right by turning protection on: a wrong name refuses a real
booking. The mode had to show the ledger's verdicts, delay no call, and leave nothing that could mislead a protected worker.

## Where the record goes

Only the last of these was built. The others were ruled out by reading the protocol.

| Option | Why not |
| --- | --- |
| Real claims, with refusals ignored | A worker that dies leaves a claim in doubt. A protected worker's idempotent check then makes the call, under a token that the first call may not have carried. An observer's Begin also fences protected attempts, or waits for them. |
| Dry claims alone | Nothing is recorded, so a duplicate, which is the main thing to find, is granted. |
| An import after each call | It needs an operator's key in every worker, and misses a worker that dies in its call. A protected worker could be handed an effect that the old code has since cancelled behind the ledger's back. |
| A replay in a task of its own, at a provider of its own | Chosen. Its cost: a step that ran observed and is retried protected can book once more, as it could before. |

The replay is the ordinary SDK with calls that do nothing, so it has no copy of the rules. Observers serve that provider themselves,
so a replay that is cut off leaves nothing in doubt for long. The attempt that the application sees talks to a stand-in which answers
the protocol's operations in the process. That seam is below the adapters, which needed two lines between them.

The server's metrics cannot show the verdicts to an operator: a repeat and a finished step count as `ok`, and refusals mix with
real ones. So each verdict is an effect of amount 1 in a task for the day, and `task standing` adds them up.

## Measured

The Go SDK ran 4,459 steps of two calls each in 12 s against three nodes, of which one was killed and then a second frozen for 2 s, leaving no
majority. A whole step took 78 µs at the median, 1.8 ms at the 99th percentile and 10 ms at most, and all 8,918 calls got the expected verdict.
The machine had 32 cores and a load of over 100. Python and TypeScript were not timed.

## One set of rules

The replay has since given way to an import into the real task. At first each SDK worked out an observed call's needs, sale and amount itself,
and sent a follow-up as a report, which has no token, span or fate. That was the cause of ten bugs, from K303 to K325. In a generated test,
93 of 120 trips that were observed and then retried ended otherwise than their protected twins. Now none does.

`judgeObserved` uses the rules that price a claim. It answers the read before a call, and gives the import its terms.

| Option | Why not |
| --- | --- |
| The whole of `judgeClaim`, under the import's own attempt | That attempt inherits the step's earlier observed calls, so drift would refuse ordinary work. And no refusal can stop a call that was made. |
| A dry import as the read | A node of 0.7.0 would ignore the flag, and record a call that was never made. |
| Let an idempotent check repeat an unclear call | The call's idempotency key may not have been its token. |
| Watch an unclear call whose observed retry succeeded, and cancel it if it turns up | Under the worker's own key the two may be one booking. So it is listed instead. |

## What it cannot do

A tool that adds up `grant.needs` would charge too little if it were shown only some of them. So a need that is not on record, or is in doubt, is an error when it is read.
