# VE9: a rebuild or backup holds erasure up

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Erasure can pass `--erase-within`.

**Trigger.** A rebuild or backup under way, a damaged replica, a lost majority, or a node that is down.

**The reviewer's view.** Bug for rebuilds and backups. A true limit for a node that is down.

It has no failing test yet.
