# GT6: the Go SDK's forms of bugs that were found in Python

Status: fixed.

Testers (models) found these in Python. Each was then staged in Go.

| Bug | Fix | Test |
| --- | --- | --- |
| A step that caught a decline finished for good. | `Finish` is `ErrUnmet` until each failure is made good, unless the step has `AllowUndone`. | `aCaughtDeclineDoesNotFinishTheStep` |
| A retry's call for the Station, with no request, was handed the Harbour. | A call with no `Request` is invalid in its first run, unless it is a follow-up. | `aCallWithNoRequestIsRefusedInItsFirstRun` |
| A cancel of a chain with 2 MB of receipts was given only some, and said "cancelled". | The SDK reads the others from the task's effects first, for a call too. | `aLongChainHasAllOfItsReceipts` |
| A model's step finished with no call, or with only some. | `ByModel` and `PerformTurn` need `Requires`. | `aModelsStepStatesWhatItRequires` |
| A call that failed without its token was missed by the search, and made again. | The Fail says so whatever the error is, and a miss then frees nothing. | `aCallThatFailedWithoutItsTokenIsNotFreedByAMiss` |
| The kit did not list a crashed step that had a rank (P40). | It fences every attempt, and keeps the rank. | `TestARankedStepThatIsNeverRetriedIsListedAsDead` |

The first fix would have made a step with one decline and 2,000 later calls invalid, since a Finish told of at most that many. Past that size the SDK drops the failures whose slots were obtained,
and the successes that bear on no other (`aStepOfThousandsOfCallsIsJudgedByItsFailures`).

**Attempts.** 0.8.0 told calls with no request apart by their step and their function's address. Reflection cannot read a closure, so a retry's closure for another hotel looked like its closure for the same one.
A build that refused every retry of such a call also refused equal retries, and 13 scenarios of `TestOnACluster` failed.

A `Request` can still be untrue, and only making the call would show that.
