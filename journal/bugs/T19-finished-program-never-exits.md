# T19: finished program never exits

Status: fixed.

An independent tester (a model) found it in d979f05. A finished TypeScript program keeps taking other workers' chores.

**Cause.** The polls were blamed, but they hold nothing. The checks do, by their own timers and sockets, and each one let the next poll bring another.

**Fix.** Node cannot tell whether anything else keeps the process alive. So when no call has waited for the SDK for 5 s, all workers stop polling until their chores have ended, and a finished program then exits. Stopping for good after the last step was ruled out: an idle server must go on serving.

**Cost.** A process that serves without `wait()`, and runs no step, pauses for up to 10 s after 5, 10, 20 and at last every 160 s of unbroken chores. Longer checks were [P30](P30-finished-program-with-long-checks-never-exits.md).

**Tests.** `process.test.ts`.
