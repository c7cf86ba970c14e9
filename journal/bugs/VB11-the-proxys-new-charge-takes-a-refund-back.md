# VB11: the proxy's new charge takes a refund back

Status: fixed.

A model reviewer found it by reading the manual and the journal of 0.7.0. A new charge through the MCP proxy takes a refund back.

**Trigger.** A refund, a change of room, and a charge of the full price. The proxy marks each charge as net.

**The reviewer's view.** Bug: refuse or list a charge that leaves the refund out.

**Fix.** After a refund of an earlier sale, a payment goes at once only if it fits the bookings' total less that refund. Otherwise the model is told the refund, and must correct or confirm its amount.

Tests: `newPaymentAfterRefund` in test/mcp.
