# FA14: charge lands in another run

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, a tool that named one order was recorded in another's run.

The async context won over the tool's own `step`. The tool's now wins.

Test: `sdk/typescript/test/tools.test.ts`.
