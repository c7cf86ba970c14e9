# P16: proxy exits in an outage

Status: open.

An independent tester (a model) found it in d979f05. The proxy exits if it starts with no majority.

The cause, as the tester read it there: it needs the ledger before it serves. No fix has been tried yet.

Test: `test/known/run.py P16`.
