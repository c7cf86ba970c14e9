# Q16: repricing after a corrected amount counts as a refund

Status: fixed.

An independent tester, a model, found it. A hotel confirmed 280 for 300, and the charge was amended to 280. The next payment was for 260.

It is the converse of [Q7](Q7-refund-during-a-crashed-change-is-taken-back.md), which has the cause and the fix.

`internal/server/ledger/testdata/scenarios/refunds.txt` shows it, and failed before the fix. A charge that adds a tax or a fee to its needs never comes to their total, so its repricing after a correction still counts as a refund.
