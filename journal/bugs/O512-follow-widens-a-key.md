# O512: `follow` widens a standby's key

Status: fixed.

A model tester found it. T203 again. The first cluster's folders are put back from before a key was narrowed, and its keys are confirmed. `follow` widens that key at the standby, and drops the audit record, before it exits with 1.

**Cause.** Any later audit record passed for proof that a missing one had been pushed out.

**Fix.** A record may be missing only from a log that is full in that part. Keys' rights and expiry are compared as well.

**Test.** `TestALaterChangeDoesNotHideALostOne`.
