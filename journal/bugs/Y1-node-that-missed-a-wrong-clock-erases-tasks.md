# Y1: a node that missed its peers' wrong clocks erases tasks early

Status: open.

A tester (a model) found it while trying to break the fixes of 0.3.0. One node was down while both others' clocks were 8 days behind. It came back, and erased
their closed tasks a week early.

Stamps are in the log, but each node keeps its own gaps, and this one saw that week really pass. So the fix of [J27](J27-wrong-clock-erases-task-early.md) is not whole.
No attempt has been made. The gaps probably belong in the log, beside the stamps.

Test: `test/known/run.py Y1`.
