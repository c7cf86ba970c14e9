# E38: a changed charge overtakes a refused booking

Status: fixed.

A tester (a model) found it in 0.4.0, in all three SDKs. A retry started a charge that replaces or amends another, beside a booking that differs. It paid for the hotel that it was refused.

**Cause.** Any claim that met or followed an effect went first without waiting, although such a claim can be granted.

**Fix.** Changes have a rank of their own, as do batches that meet some effects and ask for others. They wait for the calls that are granted nothing, and for refusable calls of any kind that no
change is under way in. One plain order cannot do: a second room must wait for the first room's replacement, while a charge's replacement must wait for that second room.

**Cost.** While an inherited effect is owed, a call that may replace or swap waits 50 ms, even if it turns out to be a repeat. In Go a repeated batch sends one dry claim for each item.
Nothing says which of two changes is the other's reason, so they still go side by side, unless one has `needs`.

**Tests.** In `at_odds.txt`, "a charge that replaces an inherited one does not overtake the hotel beside it" and the two after it.
