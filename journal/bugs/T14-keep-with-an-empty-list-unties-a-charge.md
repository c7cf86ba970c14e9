# T14: keep with an empty list unties a charge

Status: open.

An independent tester (a model) found it in d979f05. Under the Vercel adapter, `keep_effect` with empty `needs` unties a charge from its room, so a later cancel lists nothing.

The cause, as the tester read it there: the tool rebases on an empty list, even when nothing has gone. No fix has been tried yet.

Test: `test/known/run.py T14`.
