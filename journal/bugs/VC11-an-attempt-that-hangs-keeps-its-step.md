# VC11: an attempt that hangs keeps its step

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. An attempt that hangs keeps its step for ever.

**Trigger.** No `deadline` (the default).

**The reviewer's view.** Bug by its default: have a default deadline.

It has no failing test yet.
