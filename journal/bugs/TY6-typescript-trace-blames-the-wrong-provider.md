# TY6: a TypeScript trace blames the wrong provider for a wait

Status: fixed.

A refund that waited for a ticket in doubt showed as one slow span at the bank.

**Fix.** Each claim that is waited for has a child span, `intentledger.wait`, with that claim's provider and token.

**Test.** "a wait has a span that names the claim in the way" in `sdk/typescript/test/tracing.test.ts`.
