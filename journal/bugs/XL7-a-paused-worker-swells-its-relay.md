# XL7: a paused worker swells its relay

Status: fixed.

A model tester paused a worker with 1,000 reads of 3 MB under way. Its relay grew to between 0.8 and 3.2 GiB.

**Cause.** `stream.answer` queued every result. Only new operations met the limit, and a small request can have a large result.

**Fix.** Once a worker has 32 MiB to read, a further result of over 1 KiB is replaced with `unavailable`, as a node does. Renewals and small results still reach it.

**Test.** `TestARelayDropsTheLargeResultsOfAWorkerThatDoesNotRead`, and `test/finds/wide/paused_worker_swells_its_relay.py`.
