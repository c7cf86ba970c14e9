# XL5: a wide task's missed deadline stalls other tasks

Status: open.

A model tester let a task with 200,000 holds miss its deadline. Other tasks still waited for 1 to 10 s a minute later.

**Cause.** `followDeadline` works out what is missing after every command, and reads all the holds each time. So does a deadline that many effects meet, since [XL1](../XL1-a-met-deadline-cancels-its-task.md).

**No fix has been tried.** Keep the verdict until an effect of that kind changes, and search in steps.

**Test.** `test/finds/wide/missed_deadline_of_a_wide_task_stalls_all.py`.
