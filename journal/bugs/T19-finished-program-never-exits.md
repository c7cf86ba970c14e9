# T19: finished program never exits

Status: open.

An independent tester (a model) found it in d979f05. A finished TypeScript program keeps taking other workers' chores.

The cause, as the tester read it there: its polls keep the process alive. No fix has been tried yet.

Test: `test/known/run.py T19`.
