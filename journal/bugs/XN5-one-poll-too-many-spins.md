# XN5: one poll too many makes all idle workers spin

Status: fixed.

A model tester let 20,000 idle workers wait for one provider. They made 61,000 empty polls a second, where 14,000 made 700.

**Cause.** A queue parked 16,384 polls. Each one more sent the oldest home, whose worker polled again at once.

**Fix.** That limit is gone. The node's budget [bounds the polls](XN3-idle-polls-fill-the-budget.md) by their bytes.

**Test.** `TestNoPollSendsAnotherHome`.
