# VB10: a retry pays a deposit before its booking is refused

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A retry pays for a booking that it is then refused.

**Trigger.** A charge with no purpose or needs, of a kind such as `deposit`, starts first. In 0.6.0 it had to be 50 ms ahead.

**The reviewer's view.** Bug, and wider than in 0.6.0: hold any claim with an amount and no purpose while a booking is owed.

It has no failing test yet.
