# VB17: a repeated webhook lists a sound effect

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A repeated webhook lists a sound effect as CONTRADICTED.

**Trigger.** A CONFIRMED that agreed with a final answer comes again after the effect has ended.

**The reviewer's view.** Bug: remember the first CONFIRMED.

It has no failing test yet.
