# XK8: a tool that never ran is assumed

Status: fixed.

A model tester found it. A mail tool that was a generator, or async under a plain decorator, ran none of its body. Every mail was assumed, and every step finished.
The same tester saw a LangGraph `interrupt()` and a `ModelRetry` count as sent. No assumed call was logged, and a dead mail server began no outage.

**Cause.** Every error but `Declined` counted as a call that had left. An outage needed 128 claims in doubt, and assumed ones leave none.

**Fix.** `protect` refuses a generator. A framework's pause, the SDK's own error and a mistake in the program are failed with `never_assume`, and wait for a person. They are not declined, since the tool may have sent first.
The SDKs log each call that is assumed, with its error, and 8 more of those than commits begin an outage.

**Test.** `TestOnlyAnErrorOfTheSendIsAssumed` and its twins in Python's and TypeScript's tests of plain effects, and `TestAssumedFailuresBeginAnOutage`.
