# G4: a batch is granted but told exhausted

Status: open.

An independent tester (a model) found it. A stock gRPC client claimed 100 items of 50 KB. The answer was over its limit of 4 MiB, so it gave up, and the checks sent all 100.

**Cause.** Each grant echoes its request, and a claim starts as read unless it asks otherwise.

A client that sets `start_unread` is now safe: see [P1](P1-check-sends-a-call-after-a-deadline.md). One that does not is as before, since it may send at once.
Leaving the requests out of a large answer was not tried, for lack of time.
