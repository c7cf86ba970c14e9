# VC8: mass closes shed new tasks

Status: fixed.

A model reviewer found it in the journal of 0.7.0. Closing 11,000 cold tasks a second made a node of 1 GiB shed new tasks for a second at a time.
On real nodes, just after 600,000 tasks had been made, all three were short of memory within ten seconds of the first close.

**Cause.** After a surge, the cache of idle tasks got 7 KiB more for each task that had lately been busy, with no bound. Most of those had taken far less. A closed task keeps its folded state, so closes filled that room until memory was short.
The shortage took the room away, which is why it soon ended. The first guess, to pace closes, would only have put it off.

**Fix.** That room is at most a twelfth of `--memory`.

**Cost.** After a surge, a small node reads more tasks back from its store.

**Tests.** `TestIdleTasksHaveBoundedRoomAfterAnySurge`. `test/finds/admitted/mass_closes_shed_new_tasks.py` had 3 shortages and 84 refusals before the fix, and none after.
