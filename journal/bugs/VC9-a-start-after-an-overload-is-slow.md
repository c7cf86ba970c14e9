# VC9: a start after an overload is slow

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. No service for 54 s.

**Trigger.** A power cut of all nodes during an overload; measured on 0.3.0.

**The reviewer's view.** Bug: bound what a start must replay.

It has no failing test yet.
