# OR13: the model and the ledger disagree on 9 of 100,000 fresh trips

Status: open.

[The model's entry](../model.md#the-last-long-run) lists the eight ways. None has been traced, so each may be the model's mistake or the ledger's.

Test: `test/known/run.py OR13`.
