# ZA4: a Vercel run ends on an invalid answer

Status: fixed.

It was a model tester's lead. With `hasToolCall("answer")`, a model called `answer` with arguments that did not fit. The tool never ran, and the step finished for good.

**Cause.** The AI SDK's condition looks only at a call's name.

**Fix.** An invalid call ends nothing, so that run is `unmet`.

**Test.** "a run does not end on a tool whose arguments are invalid" in `vercel.test.ts`.
