# VB18: a charge is listed late after a failed cancellation

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A charge is not listed until it is next looked at.

**Trigger.** UNDO_FAILED makes its room a DUPLICATE. The room is listed.

**The reviewer's view.** Bug: work out the dependents' listings at that report.

It has no failing test yet.
