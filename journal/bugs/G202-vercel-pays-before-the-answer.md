# G202: Vercel pays before the person answers

Status: fixed.

A model tester found it. A charge went beside a `confirm` tool with no `execute`.

**Cause.** That call counted as ended.

**Fix.** The turn's protected calls are withheld. Only the model can read the answer, so it is told to ask again.

**Test.** "a charge waits for the answer to a tool without execute" in `sdk/typescript/test/approvals.test.ts`.
