# R4: stuck leader is never left

Status: open.

An independent tester (a model) found it in d979f05. Nodes with no replica keep forwarding to a leader whose disk hangs.

The cause, as the tester read it there: the hint stays on a node that answers pings. No fix has been tried yet.

Test: `test/known/run.py R4`.
