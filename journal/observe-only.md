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

## What it cannot do

A tool that adds up `grant.needs` would charge too little if it were shown only some of them, and to fetch the rest would wait for the ledger.
So a need that matches none of the attempt's own calls is an error when it is read. An intent that matches one of those and also an earlier
step's effect is still shown in part.
