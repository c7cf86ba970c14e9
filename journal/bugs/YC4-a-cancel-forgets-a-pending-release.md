# YC4: a cancel forgets a pending release

Status: fixed.

A model tester found it. The release of a hold's rest was pending when the sale was cancelled. It failed unchecked, and 100 stayed held.

**Cause.** Only the release of a whole hold stayed pending.

**Fix.** Every follow-up does.

**Test.** The scenarios in `parts_and_events.txt`.
