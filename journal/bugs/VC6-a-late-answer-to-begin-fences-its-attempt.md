# VC6: a late answer to Begin fences its attempt

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A healthy attempt is fenced before it starts.

**Trigger.** The answer to its `Begin` takes longer than its lease, as in a failover under overload.

**The reviewer's view.** Bug: start the lease at the answer. It may be part of QC7.

It has no failing test yet.
