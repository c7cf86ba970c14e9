# A511: a further capture is told to refund twice

Status: fixed.

A model tester found it. After a capture and a refund of 20, the proxy told a further capture to take the 20 off.

**Cause.** VB11's fix counted the refunds of the capture's own sale.

**Fix.** It counts only those of earlier sales.

Tests: `captureAfterOwnRefund` in test/mcp.
