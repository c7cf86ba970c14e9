# rate_limiter_mixes_up_trips

Status: fixed.

An independent tester (a model) found it in d979f05. A shared rate limiter ran one trip's tool in another trip's attempt.

The async context won over the tool's own `step`. The tool's now wins.

Test: `sdk/typescript/test/tools.test.ts`.
