# The adapter for the Vercel AI SDK

## The problem

The AI SDK returns normally when a call awaits approval, hands every tool's error to the model, and runs a turn's
calls without regard to each other. Under a plain `ledger.run` a pause or an apology therefore finishes the step.

## What a resume remembers

A resume is a new attempt that does not repeat its finished calls, so it must keep their effects.

| Option | Cost | Outcome |
| --- | --- | --- |
| Journal each call's outcome, as for LangGraph | A write for every call | Not built: the AI SDK has no checkpointer, so only a pause is resumed |
| Put tokens in the messages | None | Not built: messages pass through browsers, which may drop or change them |
| One decision at the pause, found again by the approval's id | A write for every pause | Chosen |

A conversation that is saved by other means and resumed after a crash is briefed like any retry.

The first version passed its tests and had a hole. The ledger holds an *attempt* to its refusals, so a retry that was refused
over a hotel, and then paused for the charge's approval, was free to charge once resumed. A test showed it. The pause now records
whether its turn was refused, and the resume renews the drift guard with a dry claim that differs.

## A turn in which one call pauses

A tool cannot pause its siblings. Holding none lets a charge go for a booking that is then denied.

| Option | Outcome |
| --- | --- |
| Hold the calls that the model put after the paused one, or that need it | Built first. A charge that came first, with no `needs`, still went. |
| Hold all, and have the model ask again | Not built: an approved charge would come before its booking. |
| Ask for approval of all, as in Python | Not built: a streamed call's approval is settled before later calls are known, and a chat page may have no button for them. |
| Hold all, journal them with the pause, and make them on the resume | Chosen. The AI SDK's callbacks do not see those calls. |

## Dry claims

Time added to a turn of two calls, as medians of 500 runs of `npm run bench:vercel`. The machine's load average was about 110
for the first row and 60 to 80 for the second, so the comparison is rough.

| Dry claims | 256 bytes | 100 KB |
| --- | --- | --- |
| One after another, with their requests | 4.9 ms | 6.6 ms |
| All at once without requests, and one by one only if one is not granted | 3.0 ms | 3.2 ms |

A turn of one call has no dry claim. It gained 0.6 to 0.7 ms in the first measurement, and 0.2 to 0.3 ms in the second.
