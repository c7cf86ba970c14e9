# H203: a close rewrites earlier history

Status: fixed.

A model tester found it. Read a task's history, close it with `cancel`, and read again. Old IN_DOUBT events now say `search_only`, though a check could repeat the call then. No money is wrong.

**Cause.** `show.go:52` uses the task's present closure for a past state

**Fix.** An event shows the close's effect only if it lies after the first close.

**Test.** `TestACloseLeavesEarlierEventsAsTheyWere`.
