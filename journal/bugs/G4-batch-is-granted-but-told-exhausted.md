# G4: a batch is granted but told exhausted

Status: fixed.

An independent tester (a model) found it. A stock gRPC client claimed 100 items of 50 KB. The answer was over its limit of 4 MiB, so it gave up, and the checks sent all 100.

**Cause.** Each grant echoes its request, and a claim starts as read unless it asks otherwise.

**Fix.** A unary gRPC answer that would pass 4 MiB leaves out the granted requests, and sets `payloads_left_out`. The stream, whose SDKs read the echo, is as before.

An answer can still pass that size by the effects that a group meets or needs, which its caller cannot do without. `start_unread` makes that safe: see [P1](P1-check-sends-a-call-after-a-deadline.md).

Test: `TestAStockGRPCClientGetsTheGrantsOfALargeGroup`.
