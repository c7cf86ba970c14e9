# D6: Stripe refund replays one error

Status: open.

An independent tester (a model) found it in d979f05. The Stripe recipe repeats a refund's stored error for a day.

The cause, as the tester read it there: it keeps the same key. No fix has been tried yet.

Test: `test/known/run.py D6`.
