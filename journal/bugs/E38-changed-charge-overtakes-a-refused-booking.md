# E38: a changed charge overtakes a refused booking

Status: open.

A tester (a model) found it in 0.4.0, in all three SDKs. A retry started a charge that replaces or amends another, beside a booking that differs. It paid for the hotel that it was refused.

**Cause.** Any claim that met or followed an effect went first without waiting, although such a claim can be granted.

**Fixed for a charge that has `needs`.** Such a change waits 50 ms, and then for the calls that are granted nothing, and for refusable calls of any kind that no change is under way in.
"A charge that replaces an inherited one does not overtake the hotel beside it" in `at_odds.txt`, and the two after it, show that.

**Open for one with none.** Making every change wait was built, and undone. A room's change then waited too, and charges overtook it: [E61](E61-charge-overtakes-the-change-of-its-room.md), [E69](E69-charge-overtakes-a-change-once-nothing-is-owed.md), E80 and E81 all moved wrong money, and each
cure brought the next. Without `needs`, nothing tells the charge from the room.

Test: `test/known/run.py E38`.
