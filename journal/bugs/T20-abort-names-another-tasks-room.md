# T20: abort names another task's room

Status: open.

An independent tester (a model) found it in d979f05. In TypeScript, steps that share a signal are told of each other's cancelled rooms.

The cause, as the tester read it there: `cancelled` is written on the signal's reason. No fix has been tried yet.

Test: `test/known/run.py T20`.
