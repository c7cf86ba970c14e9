# VC5: an interrupted switch needs an operator

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Neither cluster serves until an operator acts.

**Trigger.** The first cluster's directory loses writes during a switch. Or `switch` dies after the move while no `follow` runs, and the manual advises stopping `follow` for a saturated standby.

**The reviewer's view.** Bug for the second: let the standby learn of the move by itself. The first is a safe limit.

It has no failing test yet.
