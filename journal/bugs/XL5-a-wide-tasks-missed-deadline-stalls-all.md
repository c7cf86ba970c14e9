# XL5: a wide task's missed deadline stalls other tasks

Status: fixed.

A model tester let a task with 200,000 holds miss its deadline. Other tasks still waited for 1 to 10 s a minute later.

**Cause.** `followDeadline` worked out what was missing after every command, and read all the holds each time. Listing them takes 3,125 commands. A deadline that many effects meet cost as much, since [XL1](XL1-a-met-deadline-cancels-its-task.md).

**Fix.** The leader reads the holders of the required slots once, 512 in each entry, and keeps an index of those that count. After that it reads only the sales that change. [The design](../long-searches.md) has the options.

**Test.** `TestAMissedDeadlineReadsAWideTasksHoldsOnceAndInPieces`, `TestADeadlineSeesAGapOpenAndClose`, and `test/finds/wide/missed_deadline_of_a_wide_task_stalls_all.py`.
