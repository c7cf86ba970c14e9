# Z209: tasks that an outage put off delay new deadlines

Status: fixed.

A tester (a model) found it. With the erasure of 12,000 tasks put off, a new deadline was acted on a minute late.

**Cause.** Each sweep read every such task again, and so rested 5 ms for each.

**Fix.** A leader remembers when each can be due, and passes over it until then. It has room for 262,144 in a partition, and only those beyond that lengthen the rest.

**Test.** `TestTasksThatAnOutagePutOffDelayNoOther`.
