# VC2: a task is shed many times running

Status: fixed.

A model reviewer found it in the journal of 0.7.0. In a lasting overload, some new tasks were shed twenty times running, and waited up to 29 s.

**Cause.** A task that had waited a second among the returning ones was shed again, and came back to the end of that line. With under 1,000 away, it came back as fresh work, which may be shed on arrival.

**Fix.** A leader counts how often it has shed each task, and takes first those that have lost most often. From its second loss, a task always comes back to that line. A new leader counts afresh.

**Test.** `TestInALastingOverloadNoTaskIsShedFarMoreOftenThanTheOthers`, in the scheduler's model. The leaders stay 99% busy.

| Callers | Most sheds of one task, before | After |
| --: | --: | --: |
| 5,000 | 13 | 3 |
| 12,000 | 28 | 5 |
| 30,000 | 23 | 8 |
