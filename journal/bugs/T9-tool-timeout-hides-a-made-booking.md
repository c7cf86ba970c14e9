# T9: tool timeout hides a made booking

Status: fixed.

An independent tester (a model) found it in d979f05. After a Vercel tool's timeout the model hears only of the timeout, books again, and finishes with two rooms.

**Cause.** The framework's timeout aborted the call and the wait for its check alike, and the adapter passed the bare abort on. It shares [a cause](causes.md#the-sdk-guessed-how-a-call-ended) with others.

**Fix.** Once a call may have been sent, the timeout aborts only `grant.signal`, and the model gets the effect or "not done" from the record. A cancel is waited for too. If a tool throws for another reason, the model is told beside that error what it made, cancelled or left in doubt.

**Cost.** A tool can outlast its timeout by the step's patience.

**Tests.** `sdk/typescript/test/outcomes.test.ts`.
