# K20: a step's cancel of a charge that is going already takes its refund back

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. A step cancelled a room, and then its charge, which had `cancel_on_loss`. The new charge was 500 for 450. If the step died and its retry did not pay, nothing was listed.

**Cause.** A cancelled charge passes its refunds on only while it is unpaid, moot or withdrawn, and each way of cancelling sets those flags by itself. [C27](C27-cancel-on-loss-takes-a-refund-back.md), K23, K24 and K25 are other ways that set none or lost them. Here the step's own cancel found no withdrawn charge, and did without it at once.

**Fix.** That cancel now withdraws the charge, as if it had come first. Carrying refunds by the log of changes alone was considered. It would also carry them into a new trip after a finished cancellation.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
