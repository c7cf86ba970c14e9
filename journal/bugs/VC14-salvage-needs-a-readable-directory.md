# VC14: salvage needs a readable directory

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. `salvage` refuses, or may run out of memory. It was never run on a large store.

**Trigger.** No folder has a readable directory; one very large task.

**The reviewer's view.** Bug: do without the directory, and stream tasks.

It has no failing test yet.
