# O16: requests for status shut out health checks

Status: fixed.

An independent tester (a model) sent 700 requests for status, with a key and slow bodies, to a node with 512 places for connections. `/healthz` got no answer.

**Cause.** The fix of [A9](A9-polls-shut-out-health-checks.md) keeps a sixteenth of the places from ordinary requests, but those for status and metrics could have every one.

**Fix.** They may have half of that sixteenth.

**Test.** `TestRequestsForStatusLeaveRoomForHealthChecks`.
