# J36: a retried job's first settings are refused in a big old task

Status: fixed.

The project's own manual admitted it. A summary of format 1 does not say where a task's first settings are, so a repeat of them was CONFLICT once they had been changed.

**Fix.** The leader looks for them from the start of the history, through at most 10,000 facts. A job that sets its task up first has them in the second.

**Test.** `TestASummaryOfTheFirstFormatDoesNotHideTheFirstSettings`.
