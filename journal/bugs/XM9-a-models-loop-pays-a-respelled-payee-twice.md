# XM9: a model's loop pays a respelled payee twice, unlisted

Status: fixed.

A model tester killed a payroll after it had paid "Rene Roy". The retry's model paid "René Roy" and ended, and the step was done with nothing listed. Plain code was listed.

**Cause.** Plain code stops, since the first payout is still owed. An adapter keeps it at the end, and only effects with `if_left_out` were listed for that.

**Fix.** An effect that is kept only after its step's loop went past it to a new item is listed as LEFT_OUT. The ledger cannot refuse, since a model that skips what its briefing shows as done looks the same. That one is listed too, unless it first repeats or keeps the earlier item.

**Test.** `TestALoopThatGoesPastAnEffectAndKeepsItLateListsIt`.
