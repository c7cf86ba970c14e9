# TS4: the console's advice does not fit the failure

Status: fixed.

A tester (a model) found it in 0.6.0. A note of 5,000 bytes was called "safe to send again". A read with two nodes down said that "a write may or may not have landed".

**Cause.** Every failure of a change had one sentence, and the router had one for reads and writes.

**Fix.** Notes are checked before they are sent. A refusal is called one. The router mentions a write only for a write.

**Test.** "a note that the ledger would refuse" in `test/console/people.test.js`. `cluster.test.js` has the read.
