# X12: the task page counts an amended room twice

Status: fixed.

An independent tester (a model) found it. After a retry repeated a booking of 300 and its amendment to 400, the page said that 700 was spent.

**Cause.** The console took a claim's last event for its present state. An ACCOUNTED event shows the claim as at its commit, and a RELATED one as at its grant.

**Fix.** `claimsAfter` reads only grants and moves. The totals, the timeline's colours and its Correct buttons all use it.

**Test.** "an event that only mentions a claim" in `test/console/late.test.js`.
