# CI14: a test counts ended goroutines

Status: fixed.

In a run of CI with the race detector, `TestRenewalsAreBatchedAndNeedNoGoroutines` counted 4,290 goroutines for 5,000 attempts. It passed 40 runs alone.

**Cause.** While Go's collector frees the stacks of ended goroutines, they are off its free list, and `runtime.NumGoroutine` counts them. The test has just ended 5,000.
A small program that did the same saw up to 5,051, and 2 with a collection first. That the failed run met this is inferred.

**Fix.** The test collects before it counts. No live goroutine is collected, and its limits are the same.
