# XK9: a Vercel run finishes at its limit

Status: fixed. Found by a model tester.

With `stopWhen: isStepCount(10)` and a `requires`, a model is stopped after 10 of its 15 mails. The step finishes, and no retry sends the rest.

**Cause.** `finish` refused such a run only if `requires` was empty. That was an opt-out until every run had to give `requires`. A sub-agent that was cut off or stopped also counted as done, which Python's adapters did not allow.

**Fix.** A run that `stopWhen` ends is finished only if the model chose the tool that ended it. The AI SDK reports `hasToolCall` and `isStepCount` alike, so `vercel/ending.ts` asks the conditions again: such a one holds for the last message alone, and fails if that message's tools are renamed. An option that names the last tool would have broken every program with `hasToolCall`. A sub-agent's conditions cannot be read, so there any `stopWhen` counts as a cut-off.

**Tests.** "a run that a limit stops does not finish the step, whatever it requires" in `vercel.test.ts`, and "a sub-agent that is cut off has not done its work" in `turns.test.ts`.
