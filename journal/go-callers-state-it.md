# Go callers state what they mean

## The problem

The Go SDK of 0.8.0 guessed at four things, and each guess gave a wrong result with nothing listed.

| It guessed | From | What went wrong |
| --- | --- | --- |
| Whether two calls with no request are one | The step's name and the function's address | A retry for the Station was handed the Harbour ([GT6](bugs/GT6-go-shares-the-other-sdks-guesses.md)). |
| Whether a failed call had left | The error's type, and a pattern for its wording | A call that failed with `the answer has no "id"` was missed by the search, and its slot was freed. |
| Which call a yes was for | The order of calls | Ann's yes paid Bob. |
| Whether a new charge made a refused refund good | Its amount | 80 was never given back (A705). |

Each is now stated by the caller, or refused in the first run. A trial of the first cure in all three SDKs added 61 lines and removed 259. With it, Go's cluster scenarios passed 115 of 116, once a shim had given each call a request.

## A request beside a price

In 0.8.0 an effect with a `Price` could have no `Request`, and `TotalOfNeeds` gave none. The trial let that stand. But a charge on the Visa and a charge on the Amex then look alike.
So such an effect now has a `Request` of its own, which `Price` may replace, and it is invalid if both are empty.

## Asking

| Option | Result |
| --- | --- |
| `Attempt.Ask`, as in Python | Built first. A step of one call has no attempt to give its guard. |
| **`client.Ask(ctx, key)`** | Chosen. The guard's context already says which call it is for. |

A question's memo lists the hashes of the calls that have a yes, so the newest approval is all that a caller keeps.

The trial's question listed only its own call to the ledger. That fails if a run with the yes for a payout of 300 asks about a room of 100 before the payout has been claimed, as parallel calls and turns do.
The next run carries the room's question, and the ledger refuses the payout as STALE, since it may be using the room's yes. `eachGuardOfAStepGetsItsOwnYes` shows it.
Sending the payout as "asked nobody" would lift the limit on its amount. So the memo also holds the claims of the approved calls that have not got to the ledger yet, and each later question lists them too.

## Calls without a token

The trial refused a lookup provider that had not said whether its calls carry the token. A Go `bool` cannot be unset, so I had planned a second field for "no".
But the README's first program is such a provider, and must stay as it is. So saying nothing now means the safe thing: any failure before the token is read waits for a hit or a person. `NeedsToken` or `Declined` avoids that wait.

## The cancel key

A provider replays its answer to a key that it has seen. A cancel that sends `TOKEN-refund` is therefore told "refunded" again after that refund has failed.

| Option | Result |
| --- | --- |
| The chore's id | It changes whenever the chore is handed out, so a repeat would refund twice. |
| A new field from the server | It needs a cluster level, and says no more than `failed_cancels`. |
| **`TOKEN-cancel-N`, with N from `failed_cancels`** | Chosen. It works with nodes of 0.8.0 too. |

I had expected to need the server, since a claim with no purpose shows no such count. But the ledger cancels a token a second time only if its sale is stated and that count has risen (`mayCancelAgain`).
The Stripe providers keep their random keys. They look first and refund only what is left, and Stripe would replay an error under a steady key for a day.

## Loops in wayfarer

The audit could find a second effect, but not a missing one, since a stub may drop what it wants. A plain loop now tells the audit of its items once its step is done, and each must stand at the end.
Workloads with no payments keep their plain prices, so the fleet's figures can still be compared with those of earlier releases.
