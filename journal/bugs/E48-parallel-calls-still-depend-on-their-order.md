# E48: a booking beside a cancel depends on their order

Status: no bug.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md). A retry's booking that differs is refused if it starts just before the cancel of its slot, and made if just after.

Each answer is right for the order in which the two calls arrived, and a run with no crash has the same race. A refused booking also keeps its step from finishing.
[protocol.md](../../docs/protocol.md#a-booking-beside-a-cancel) says to await the cancel first.
