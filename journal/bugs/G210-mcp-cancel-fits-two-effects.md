# G210: a cancel fits a hold and its open capture

Status: fixed.

A model tester found it. After a proxy died in a capture, the payment's cancel was refused as fitting two effects.

**Cause.** The proxy counted both parts.

**Fix.** An open amendment goes with its base.

**Test.** `cancelWithOpenCapture` in `test/mcp/money_test.go`.
