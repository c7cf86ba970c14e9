# P14: granted call outwaits every limit

Status: open.

An independent tester (a model) found it in d979f05. A granted Python call can wait without limit for a renewal.

The cause, as the tester read it there: that wait has no deadline. No fix has been tried yet.

Test: `test/known/run.py P14`.
