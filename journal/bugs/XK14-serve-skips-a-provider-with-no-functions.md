# XK14: `intentledger-serve` skips a provider with no functions

Status: fixed. Found by a model tester.

A file exports `{ name: "mail", ifUnknown: "ask" }`. The command neither sets nor serves it, and says nothing, so a caller waits out its patience.

**Cause.** It knew a provider only by a check or a cancel.

**Fix.** It also knows one by a setting such as `ifUnknown` or `nothingToUndo`.

**Test.** "a provider with settings and no functions is served" in `serve.test.ts`.
