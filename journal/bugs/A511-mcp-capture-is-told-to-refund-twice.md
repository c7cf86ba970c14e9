# A511: the proxy tells a capture to take its own sale's refund off again

Status: open.

A model tester found it. A hold has had a capture of 300 and a refund of 20. A further capture of 50 is refused, and the model is told to take the 20 off. So is one of 30. Only `despite` gets past it. That breaks K121. 320b17fc does not have it.

**Cause.** `refundLeftOut` in `mcpproxy/refunds.go` counts the refunds of the capture's own sale, which still stand.

**Script.** `test/finds/new-approvals/mcp_capture_is_told_to_refund_twice.py`
