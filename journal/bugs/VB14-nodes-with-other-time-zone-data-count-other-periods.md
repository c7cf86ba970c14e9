# VB14: nodes with other time zone data count other periods

Status: fixed.

A model reviewer found it by reading. After a change of leader, a day that was full could look empty.

**Cause.** A period's total was stored under its start, which each leader worked out from its own time zone data.

**Fix.** The first leader to count money in a period logs its bounds, and later ones go by those.

**Test.** `TestALeaderWithOtherTimeZoneDataKeepsThePeriodsThatHaveBegun`.
