# VB7: an old request books a stay that was called off

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. An old request books a stay that a later one has called off.

**Trigger.** The retry asks for nights that do not overlap the changed effect, or follows its own ended effect.

**The reviewer's view.** True limit by the law, but it weakens "the later request wins". It could be listed.

It has no failing test yet.
