# VC2: a task is shed many times running

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Some new tasks are shed twenty times running, and wait up to 29 s.

**Trigger.** A lasting overload.

**The reviewer's view.** Bug: keep a shed task's place in the line.

It has no failing test yet.
