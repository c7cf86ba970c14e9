# XL7: a paused worker swells its relay

Status: open.

A model tester paused a worker with 1,000 reads of 3 MB under way. Its relay grew to between 0.8 and 3.2 GiB.

**Cause.** `stream.answer` queues every result. Only new operations meet the limit.

**No fix has been tried.** Past the limit, answer `resource_exhausted`, or end that worker's stream.

**Test.** `test/finds/wide/paused_worker_swells_its_relay.py`.
