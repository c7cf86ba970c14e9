# G3: observer drops a lowered budget

Status: fixed.

An independent tester (a model) found it in d979f05. An observer's change of a budget is dropped.

**Cause.** First settings go out in the background, and their caller was given version 0. So its change went out as first settings too, and was refused with only a log line.

**Fix.** In all three SDKs the caller is given version 1, which first settings have. A change, or a read of the task, waits for what is on its way. If the first settings were refused, version 1 is someone else's, so the change is a conflict.

**Cost.** A repeat of the first settings also gives 1, though they may have been changed since. A change with that is a conflict, and its caller must read the task.

Tests: `TestAnObserversChangeOfABudgetLandsOrFails`, `test_its_change_of_a_budget_lands_or_fails`, and its like in `sdk/typescript/test/observe.test.ts`.
