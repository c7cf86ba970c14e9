# O607: half a swap of a doubtful room is booked again

Status: fixed.

A model tester found it. A room's call was under way at the backup, and a swap booked another before the loss. The swap's line was refused, even with `replaces`, and its retry booked a third.

**Cause.** The fix of O506 disputed only a COMMITTED holder, and this one was FOUND.

**Fix.** A holder that is FOUND or in doubt is disputed too. `reconcile` commits a FOUND claim that a line `replaces`.

**Tests.** `TestHalfASwapDisputesARoomThatWasInDoubt` and `test/finds/operator/half_a_swap_of_a_doubtful_room_is_booked_again.py`.
