# U703: a reconciled retry is handed a room that has ended

Status: open. It came with the fix of O711.

A model tester found it. After the backup a step books a room, the hotel cancels that, and the next attempt books another. After the restore and `reconcile`, a retry that asks for the first room is handed it.
Its next new claim or its `Finish` is STALE, so no call is made on that belief and the step cannot finish on it. The retry after that is right.

**Cause.** The statement has the same three lines as for a step that swapped its own room, and O711's fix takes it for that. A line names no attempt, and does not say who cancelled.

**Why the fix stays.** Without it both steps are UNDONE at every retry, and their room is not paid until a person reopens them. Entering neither call in the book would make the step that swapped book its room again.

**Test.** `test/finds/new-limits/retry_is_handed_a_room_that_the_hotel_cancelled.py`.
