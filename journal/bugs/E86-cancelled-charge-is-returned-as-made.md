# E86: a charge that is being cancelled is returned as made

Status: open.

A developer (a model) found it while settling a contradiction in the manual. If a charge has cancel-on-loss and its room goes during its call, Go and TypeScript return it with no error, although it is being cancelled.
Python raises `NotPerformed`. In Go the step's finish is then STALE.

No fix was tried. The ledger's answer shows the state, so the two could fail as Python does.

Test: `test/known/run.py E86`.
