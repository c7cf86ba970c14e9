# E38: a changed charge overtakes a refused booking

Status: fixed.

A tester (a model) found it in 0.4.0, in all three SDKs. A retry started a charge that replaces or amends another, beside a booking that differs. It paid for the hotel that it was refused.

**Cause.** The ledger refused the charge only if the booking's refusal came first, and left the order to the clients. Without `needs`, a client could not tell the change of a charge from that of a room.
Making every change wait was built, and undone: charges then overtook the change of their room ([E61](E61-charge-overtakes-the-change-of-its-room.md), [E69](E69-charge-overtakes-a-change-once-nothing-is-owed.md)).

**Fix.** The ledger grants no charge while a booking is owed. See [owed-bookings.md](../owed-bookings.md).

Tests: `owed.txt` among the ledger's scenarios, and `at_odds.txt` in test/conformance, whose four eased scenarios are as they were.
