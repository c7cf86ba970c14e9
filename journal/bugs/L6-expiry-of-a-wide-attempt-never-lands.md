# L6: expiry of a wide attempt never lands

Status: fixed.

An independent tester (a model) found it in d979f05. A dead attempt with about 500,000 open claims was never fenced.

**Cause.** The one command that fences an attempt moves all its open claims, and outlasted the leader's term.

**Fix.** An attempt may have 50,000 claims open at once. One more is `resource_exhausted`, which passes as soon as some are committed or failed. It may make any number in all. Fencing in parts would leave
CLAIMED claims with no live attempt, which a leader of 0.3.0 would never move. An attempt that is already wider at the upgrade is not helped.

Test: `TestAnAttemptHasOnlySoManyCallsUnderWay`.
