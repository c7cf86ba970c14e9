# VB10: a retry pays a deposit before its booking is refused

Status: fixed.

A model reviewer found it by reading the manual and the journal of 0.7.0. A retry inherits a room, and sends a dearer room and its deposit at once. The deposit arrives first and is paid, and the room is refused.

**Cause.** A claim with no purpose or needs, of another kind than `payment`, was taken for a booking, and so did not wait for [the owed room](../owed-bookings.md).

**Fix.** The leader holds such a claim as it does a charge, for up to 250 ms. The room's refusal then makes it DRIFT. If nothing is refused by then it is granted, since it may be a flight that the retry books first.
A step that is refused its room after that, and gives up, is listed by `stuck.go`. That listing is all there is for a claim that cannot be held: one with a span, an account or no `wait_ms`.

**Cost.** A retry that books such a flight before it repeats its room waits 250 ms.

**Test.** `unstated.txt` among the ledger's scenarios.
