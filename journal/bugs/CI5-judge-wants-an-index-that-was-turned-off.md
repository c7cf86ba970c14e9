# CI5: the simulator wants an index that was turned off

Status: fixed. The check was wrong, and the server is unchanged.

Seed 22000000175 of the simulator, in CI's range, failed with: group 1 has opened without the feed of "index:acme".

**Cause.** The help desk asked to turn the index off during a switch. The first cluster refused, so it asked the standby, which committed that after the ledger's arrival and 4 ms before its partition opened. The partition rightly opened without the index. `judgeFirstEntry` went by the first cluster's last settings alone.

**Fix.** The check excuses a missing index only if the help desk has asked to turn it off, had no success before the move, and the standby has committed a directory with both the arrival and the index off. So a setting that a switch drops by itself still fails, and a feed of events is never excused.

**Test.** That seed, and the planted bug "standby: a feed starts a tick after the opening".
