# G11: observer is blind to the real task

Status: open.

An independent tester (a model) found it in d979f05. An observer calls the rerun of a finished step granted.

The cause, as the tester read it there: its verdict does not look at the step's finish, or at a close. No fix has been tried yet.

Test: `test/known/run.py G11`.
