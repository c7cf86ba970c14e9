# VF1: a Begin ended as canceled

Status: fixed.

A model reviewer found it in the journal of 0.7.0. Once in 180,643 events of `test/promises`, a `Begin` ended as `canceled`, a code that docs/api.md does not list.

**Cause.** net/http cancels a request's context as soon as its connection has no more to read, and the node passed that on as 499 `canceled`. A caller can still read the answer if a proxy has closed only one direction,
or between a TLS client's closing alert and the close of its socket. The write may have landed, which that code does not say.
The first run's record is gone. But the only other source of that code is a stream's abandoned operation, whose result `test/promises` never reads.

**Fix.** Such a call is answered `unavailable`.

**Test.** `TestACallerThatStopsSendingIsNeverAnsweredCanceled`, on real sockets.
