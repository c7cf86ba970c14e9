# VB19: the count of due tasks jumps

Status: fixed.

The project's own notes admitted it, and a model listed it from there. With 1,200 tasks falling due each second, the count twice jumped to about 20,000.

**Cause.** The count is an estimate: the time that the walk is behind, times the rate at which it finds due tasks. After a new start it is far behind, among tasks that have nearly all shrunk, so two that were left, and born together, made a huge rate. That was read from the code, and the run was not repeated.

**Fix.** The walk makes no estimate for births that it has passed before.

**Test.** `TestAWalkThatStartsAgainExpectsNoTasksWhereItHasBeen`.
