# Q12: `despite` revives a cancelled room that was never shown

Status: fixed.

A tester (a model) found it in 4eab22e. The model confirmed Bob's cancellation, and Ada's cancelled room was booked again.

A confirmation switched off the proxy's whole test for unseen cancellations, though UNDONE shows only those since the last reopening. That switch is removed.
The session already notes which effects it was shown.

Test: "or after a cancellation for another guest" in `test/mcp/unseen_test.go`. It costs the model one more confirmation in that case.
