# M222: the troubled list misses an earlier period

Status: fixed.

A model tester found it on real nodes. A webhook took yesterday to 1,500 of 1,000, and no account was listed.

**Cause.** The list looked only at the present period.

**Fix.** An account remembers the periods that have gone over, until the end of the next period.

**Test.** `TestAnEarlierPeriodThatGoesOverIsTroubledUntilTheNextPeriodEnds` in `internal/server/accounts`.
