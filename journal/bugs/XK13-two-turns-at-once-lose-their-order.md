# XK13: two turns at once lose their order

Status: fixed. Found by a model tester.

Two sub-agents call Python's `talk.turn` in the same round of the event loop. The first loses its turn, and its email goes although its payment is declined.

**Cause.** A call found its turn through the talk's one `Turns.current`, which the second turn had replaced. A turn that ended well also cleared the error that had stopped the other.

**Fix.** Each turn has its own `Turns`, and the first error stays. TypeScript's hooks and the adapters already had one for each run.

**Test.** `test_two_turns_at_once_each_keep_their_order`.
