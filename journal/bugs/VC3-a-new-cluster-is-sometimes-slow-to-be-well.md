# VC3: a new cluster is sometimes slow to be well

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A new cluster is not well. One node heard no peer for 1.5 s, and twice 24 nodes did not start in 90 s.

**Trigger.** A founding, mostly on busy cores.

**The reviewer's view.** Bug, not traced.

It has no failing test yet.
