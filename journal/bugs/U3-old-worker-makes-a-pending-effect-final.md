# U3: old worker makes a pending effect final

Status: open.

An independent tester (a model) found it in d979f05. A worker of 0.1.0 confirms a pending swap, so the old room is cancelled for one that may fail.

The cause, as the tester read it there: it is handed the check of a pending effect, and cannot answer "pending". No fix has been tried yet.

Test: `test/known/run.py U3`.
