# VC10: a late yes stops the proxy's questions

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. The MCP proxy passes no more questions until it is restarted.

**Trigger.** One "yes" comes after its call's `timeout`.

**The reviewer's view.** Bug: connect to the upstream anew.

It has no failing test yet.
