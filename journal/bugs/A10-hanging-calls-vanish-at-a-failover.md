# A10: hanging calls vanish at a failover

Status: fixed.

An independent tester (a model) found it in d979f05. For 5 s after a failover, `claims` leaves out hanging calls.

**Cause.** A new leader listed a call only when its lease next came up. **Fix.** It lists old calls as it replays its tasks, which a list already waits for.

**Test.** `TestANewLeaderListsHangingCallsAtOnce`.
