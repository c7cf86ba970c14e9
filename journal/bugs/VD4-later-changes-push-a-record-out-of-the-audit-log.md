# VD4: later changes push a record out of the audit log

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. The record of a change can be pushed out of the audit log.

**Trigger.** 100 later changes of the same subject, or 2,000 of its kind.

**The reviewer's view.** Bug: keep records for a least time.

It has no failing test yet.
