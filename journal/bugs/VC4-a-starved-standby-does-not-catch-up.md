# VC4: a starved standby does not catch up

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A standby does not catch up, so `switch` never begins.

**Trigger.** 300 partitions on two starved cores; or a saturated standby, whose load `switch` doubles.

**The reviewer's view.** Bug, not traced: share one relay, and give up with advice.

It has no failing test yet.
