# VF1: a Begin ended as canceled

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. `test/promises` reported one task as not linearizable. A `Begin` ended as `canceled` after 40 ms, a code that docs/api.md does not list.

**Trigger.** Five nodes under faults; once in 180,643 events.

**The reviewer's view.** Bug, not traced: find who cancelled it, and answer `unavailable`.

It has no failing test yet.
