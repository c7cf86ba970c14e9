# GS5: unsafe defaults of the Go SDK

Status: fixed.

These were found by reading. Each test fails without its fix.

| What happened | Fix | Test |
| --- | --- | --- |
| A check that forgot `Pending`, or whose receipt had changed, made a pending debit final. | Only `Confirmed` does. The worker logs what to return. | "a check that forgets to say so confirms nothing" in the conformance scenarios |
| A second cancellation went under the first one's idempotency key, unless its author knew of `failed_cancels`. | `CancelKey` | "a cancel's key is the same for its repeats" there |
| An attempt whose context had no deadline could hang, and hold its step, for ever. | `Step.Deadline`, an hour by default | `aStepsDeadlineEndsAnAttempt` |
| `claims` said that a missing check is repeated. | The worker says that it has none. | `TestAWorkerThatCannotCheckSaysThatOnlyAPersonCanSettle` |
