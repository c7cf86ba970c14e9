# FA3: a worker that was suspended believes its lease

Status: fixed.

An independent tester (a model) simulated the suspension of a Go or TypeScript worker's machine, past its lease and the provider's bound. A retry booked, and then so did the woken worker.

**Cause.** Both SDKs timed leases on a monotonic clock, which stops in a suspension.

**Fix.** They count the greater of that and the wall clock; [the Go SDK's notes](../go-sdk-on-the-rules.md#suspension) have the reasons.

**Tests.** `TestAWorkerThatWasSuspendedDoesNotBelieveItsLease`, and "a worker whose machine was suspended past its lease makes no call" in TypeScript. No real machine was suspended.

**Cost.** After a forward step of its wall clock, a worker waits for a renewal before its next call.
