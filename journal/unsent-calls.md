# Calls that never left

## The problem

Under `assume_done`, the end of an attempt took each of its grants for a call. A client had to undo that afterwards, with a decline, and gave up just when the ledger was away. Model testers lost mails in five ways on 0.9.0:

| Fault | Mails that were reported, and never sent |
| --- | --- |
| No majority for 26 s, behind the gateway ([XF1](bugs/XF1-an-unsent-mail-is-assumed-after-an-outage.md), [XG4](bugs/XG4-an-outage-loses-refused-mails.md)) | 17 of 60 |
| A worker paused for 10 s ([XK1](bugs/XK1-a-paused-worker-takes-its-unsent-mail-for-done.md)) | 131 in 24 pauses |
| A TypeScript worker's shutdown ([XK2](bugs/XK2-a-shutdown-takes-an-unsent-mail-for-done.md)) | 32 in 12 shutdowns |
| A decline in an outage of 45 s ([XK3](bugs/XK3-a-declined-mail-is-assumed-after-an-outage.md)) | Each |
| A tool whose body never ran ([XK8](bugs/XK8-a-tool-that-never-ran-is-assumed.md)) | Each |

The rule now is that an owner's order may settle whether a call arrived, and never whether it left.

## Recording the start

Only the second and the last of these were built.

| Option | Result |
| --- | --- |
| Withdraw an unanswered claim for longer, by its id | No extra write. But a worker that dies withdraws nothing, and a retry at another gateway comes first. |
| Void every claim with no Mark | A trial of 29 lines cured XF1, XK1 and XK2. Four of the ledger's tests then sent twice, since their callers never mark. |
| Give such providers `needs_token` | A tool that fails without reading its token would be sent again. |
| A new flag for the promise to mark | All 64 bits of a claim's flags are taken, and a leader of 0.9.0 would ignore it. |
| **The claim promises, and its grant starts unread** | Chosen. That flag is stored with the grant, and 0.9.0 already voids it. So it needs no new level, and holds under either leader during a roll. |

The Mark says `read` and not `started`, because a leader of 0.9.0 clears the flag only for `read`.

It applies at providers with no late-call bound too, which are the unchecked ones and some with a check. The ledger cannot tell those apart, and at both an unsent call could wait for a person.

A client of 0.9.0 makes no promise. Its grants at such a provider now say `searched`, so its SDKs mark anyway. Its gateway and proxy do not, and their silent deaths go to a person.

## A Mark that goes unanswered

It may still commit. So the client declines in the background until the ledger answers, and holds the task's next Begin and the Release back. A new leader starts each lease anew, so the decline usually comes first.
If it does not, an assumed claim is taken back and listed. One that waits for a person is voided, but only once a worker has said that there is no check, since a check could be repeating the call.

A Commit goes on in the same way ([YU2](bugs/YU2-a-clear-success-is-dropped-in-an-outage.md)).

## Errors

A pause, a `KeyError` or the SDK's own error says nothing of a send, in either direction. Declining would mail twice if the tool had sent first, so these go to a person. That holds for a returned generator too: the function that made it has run.
A cancelled tool is assumed, like one that timed out. Otherwise each shutdown would leave work for a person.

## The cost

Each such call takes one more write, which its tool waits for. `bench/rate` ran steps of one call at a fencing provider, which takes no Mark, and at one with `assume_done`, in turn, three times each for 2 s.
Three nodes and the client shared three cores of a busy machine.

| Callers | No Mark | With the Mark |
| --- | --- | --- |
| 1, median wait | 1.38, 1.39 and 1.51 ms | 1.95, 2.00 and 1.97 ms |
| 64, steps a second | 9,779, 7,709 and 8,345 | 6,991, 7,097 and 7,189 |

So a step waits about 0.6 ms longer, and the rate falls by 8 to 29%. Providers with `needs_token`, and lookup providers with a bound, pay nothing new.

## Ending a large attempt

[XL2](bugs/XL2-one-expiry-stops-a-partition-for-good.md): the end of an attempt moved all its calls in one entry.

| Option | Result |
| --- | --- |
| End the attempt, and move its claims in upkeep | A CLAIMED claim would have no live attempt. The checked core, the gate and stored summaries all rely on that. Not built. |
| Put all in doubt at once, and assume later | Still 49 MB for 50,000 calls, by XL2's figures. Not built. |
| **Move 2,048 calls in each entry, and end the attempt with the last** | Chosen. Each move is one that a live attempt's claim could already make, so no new fact is stored. The leader judges the same command again. |

Until the last piece the attempt is live, so nothing is granted that could not have been granted before its end.

## Wrong guesses

- **A late decline was at first recorded on every claim in doubt.** The property test objected that a fenced attempt had changed its task. It now counts only where no search could free the claim.
- **One conformance scenario stopped testing its subject.** It froze a worker before its call, to test the look at the lease, and the new Mark refused that call first. It now uses a fencing provider.

## What is left

- A worker that dies between its Mark and its send loses that mail. No record can close that gap.
- If the leader changes between two pieces, and the worker is alive after all, its attempt goes on with some calls in doubt. At a lookup provider, one that it sends after the bound becomes a stray.
- A late decline at a provider that nobody serves waits for a person ([YU3](bugs/open/YU3-a-late-decline-frees-nothing-under-ask.md)).
