# W11: inherited effects lose their receipts

Status: open.

An independent tester (a model) found it in d979f05. Past 16 MiB, a Go or TypeScript retry inherits effects with no receipt, and no mark.

The cause, as the tester read it there: the answer to Begin is cut silently. No fix has been tried yet.

Test: `test/known/run.py W11`.
