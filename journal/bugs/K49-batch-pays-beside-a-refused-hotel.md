# K49: a batch pays beside a refused hotel

Status: fixed.

A tester (a model) found it in Go and TypeScript; Python and 0.4.0 had it too. A retry asked for another hotel, and at once for a batch of its old deposit and a new balance, both with `needs`. The hotel was refused, and the balance charged.

**Cause.** A batch took the first rank of its members, so one repeat sent it ahead with no wait.

**Fix.** Such a batch, if a member that repeats nothing has needs, waits as a change with needs does. It still goes before those changes, since it may itself be the booking that is refused.
With no `needs` it goes at once, for the reason in [E38](E38-changed-charge-overtakes-a-refused-booking.md).

Test: "a batch that repeats one charge and adds another does not overtake the hotel beside it" in `at_odds.txt`.
