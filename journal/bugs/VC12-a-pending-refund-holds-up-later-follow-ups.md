# VC12: a pending refund holds up later follow-ups

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. One pending refund holds up every later follow-up of its sale. The 101st is refused.

**Trigger.** A refund that takes days.

**The reviewer's view.** Bug: store parts without a running total.

It has no failing test yet.
