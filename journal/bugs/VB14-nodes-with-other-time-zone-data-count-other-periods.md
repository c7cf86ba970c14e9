# VB14: nodes with other time zone data count other periods

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Money counts in the wrong day, week or month of a limit.

**Trigger.** Nodes have different time zone data.

**The reviewer's view.** Bug: log each period's bounds.

It has no failing test yet.
