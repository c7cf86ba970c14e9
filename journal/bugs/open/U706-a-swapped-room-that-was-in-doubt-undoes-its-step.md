# U706: a swapped room that was in doubt undoes its step

Status: open. No fix has been tried. 0.7.0 has it too.

A model tester found it, as a case that O711's fix leaves: the first room's call was under way at the backup. Every retry is UNDONE, and the step is listed.

**Cause.** By reading: the cancellation ends a claim that was never committed, which a call book does not hand over.

**Test.** `test/finds/new-limits/own_swap_of_a_room_in_doubt_is_undone.py`.
