# TY3: in TypeScript, a yes to paying Ann pays Bob

Status: fixed.

A guard paused unless its step had an approval, so any yes let any guarded call of that amount go. In the Vercel adapter, messages that came back with another payee were obeyed.

**Fix.** A guard calls `attempt.ask`, which returns only for the very call that was approved, and may not pause. A call that is priced from its needs is priced before the question, since its payee may be in that request. The adapter stores a digest of each call that it shows, and withholds a turn whose messages differ.
An attempt stores only one question, so two parallel guards never share an approval.

**Test.** `sdk/typescript/test/guards.test.ts`, and "a yes to paying Ann does not pay Bob" in `stored.test.ts`.
