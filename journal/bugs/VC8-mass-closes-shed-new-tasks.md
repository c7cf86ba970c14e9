# VC8: mass closes shed new tasks

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. A node of 1 GiB sheds new tasks for about a second, four times.

**Trigger.** Closing 11,000 cold tasks a second.

**The reviewer's view.** Bug, not traced: pace closes.

It has no failing test yet.
