# VB13: spending leaves out erased tasks' money

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. `spending`, and a feed's replay, leave out erased tasks' money. The command warns.

**Trigger.** Retention with no feed (the default); a reader away for longer than `--keep`; a restore.

**The reviewer's view.** Bug: keep sums by provider and period when a task shrinks.

It has no failing test yet.
