# XK3: a declined mail is assumed after an outage

Status: fixed.

A model tester found it. A tool raised `Declined` while the ledger was out of reach for 45 s. The same process retried, was handed the assumed mail, and finished.

**Cause.** The SDKs gave a Fail up with its step.

**Fix.** They send a decline in the background for as long as the client is open. That task's next Begin waits for it.

**Test.** `TestADeclineIsSentUntilItIsHeard`, and its twins in Python's and TypeScript's tests of plain effects.
