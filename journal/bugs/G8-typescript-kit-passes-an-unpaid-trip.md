# G8: TypeScript kit passes an unpaid trip

Status: fixed.

An independent tester (a model) found it in d979f05. The TypeScript testing kit passes an agent that never pays on a real cluster.

**Cause.** The kit turned `finish` off in the first run.

**Fix.** It no longer does.

Test: "a commit that finishes its step does so in the first run too" in `sdk/typescript/test/testing.test.ts`.
