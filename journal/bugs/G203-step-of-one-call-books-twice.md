# G203: a step of one call books twice

Status: fixed.

A model tester found it. A worker served its fencing provider while its Begin was out. A lost reply then voided a real booking.

**Cause.** The grant was asked for as unread, and then treated as a fencing provider's, whose read is not sent.

**Fix.** The grant's own flag decides. Go and Python already went by it.

**Test.** "a step of one call books once if its provider is served while its Begin is out" in `sdk/typescript/test/approvals.test.ts`.
