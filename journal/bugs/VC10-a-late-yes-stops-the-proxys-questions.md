# VC10: a late yes stops the proxy's questions

Status: fixed.

A model reviewer found it by reading the manual and the journal of 0.7.0. The MCP proxy passes no more questions until it is restarted.

**Trigger.** One "yes" comes after its call's `timeout`.

**The reviewer's view.** Bug: connect to the upstream anew.

**Fix.** Once a call has been given up on, and the upstream has asked anything, later calls go over a new connection. The old call's questions come over the old one, and are still refused.

Tests: `noQuestionAfterTimeout` in test/mcp. It used to demand that the next call's question be refused too.
