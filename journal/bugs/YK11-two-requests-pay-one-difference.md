# YK11: two requests pay one difference

Status: fixed.

A model tester found it. It came with the fix of XM6. Two requests asked for one change. The later made it and added 150, and the earlier one's retry added 150 too.

**Cause.** The earlier step had been UNDONE by any later `add`. XM7's rule looked only at the step's own bookings.

**Fix.** That rule also covers a booking or a cancellation that the step asked for, and found made and paid by another.

**Test.** The scenarios in `needs_of_parts.txt`.
