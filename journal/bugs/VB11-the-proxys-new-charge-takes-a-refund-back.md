# VB11: the proxy's new charge takes a refund back

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A new charge through the MCP proxy takes a refund back.

**Trigger.** A refund, a change of room, and a charge of the full price. The proxy marks each charge as net.

**The reviewer's view.** Bug: refuse or list a charge that leaves the refund out.

It has no failing test yet.
