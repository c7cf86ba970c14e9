# GT6: the Go SDK's forms of bugs that were found in Python

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

Testers (models) found these in Python. Each was then staged in Go.

| Bug | Fix | Test |
| --- | --- | --- |
| A step that caught a decline finished for good. | `Finish` is `ErrUnmet` until each failure is made good, unless the step has `AllowUndone`. | `aCaughtDeclineDoesNotFinishTheStep` |
| Two calls with no request counted as one. | Such a call repeats only its own step's, and within an attempt only its own function's. | `callsWithNoRequestDoNotPassForEachOther` |
| A cancel of a chain with 2 MB of receipts was given only some, and said "cancelled". | The SDK reads the others from the task's effects first, for a call too. | `aLongChainHasAllOfItsReceipts` |
| A model's step finished with no call. | With `ByModel` and nil `Requires`, that is `ErrUnmet`. | `aModelThatNeverCallsDoesNotFinishItsStep` |
| A call that timed out without its token was missed by the search, and made again. | The Fail says so, and a miss then frees nothing. | `aCallThatTimedOutWithoutItsTokenIsNotFreedByAMiss` |
| The kit did not list a crashed step that had a rank (P40). | It fences every attempt, and keeps the rank. | `TestARankedStepThatIsNeverRetriedIsListedAsDead` |

The first fix would have made a step with one decline and 2,000 later calls invalid, since a Finish tells of at most that many. Past that size the SDK drops the failures whose slots were obtained,
and the successes that bear on no other (`aStepOfThousandsOfCallsIsJudgedByItsFailures`).

Go cannot see into a closure. Two closures of one function literal with no request, in one step, still count as one call.
Nor can the kit stop a goroutine: a crashed agent's other goroutines run on until they call the SDK.

**Why the rest stays.** A retry's closure for another hotel looks like its closure for the same one. [KU10](KU10-two-calls-with-no-request-count-as-one.md) has the proof, and the attempt that failed in Python.

`TestKnownGT6ARetryWithNoRequestIsHandedAnotherHotel` in client shows what is left.

**An attempt in Go.** Reflection cannot read a closure. So a build refused to hand an earlier attempt's effect to a call with no request and no needs, unless it asked to keep.
That test then passed. But 13 other scenarios of `TestOnACluster` failed, such as `decisionsOutliveAttempts`, since equal retries were refused too. So it was not kept.
