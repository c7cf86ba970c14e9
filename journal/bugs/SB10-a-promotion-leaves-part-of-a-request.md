# SB10: A promotion during a catch-up leaves part of a request

Status: fixed. It was never released.

A task gained two `ClaimAll` requests of seven claims, with 1 MiB for each claim. The relay died after its first entry, and the standby was promoted. The task then had two claims.

**Cause.** A catch-up reads the store's chunks, which end after any fact. The relay kept a task's chunks in one entry only up to 3 MiB.

**Fix.** All facts of one request have the same time. So an entry now ends only where the task or the time changes, and may grow to 11 MiB for that.
A leader judges nothing with 2 MiB uncommitted, and a request has at most 8 MiB. More at one time would need a wall clock that stands still through a commit.

Keeping the parts aside at the standby until the last has come was weighed too. It needs a new kind of stored record, and one step that folds a history of any size.

**Test.** `TestAPromotionDuringACatchUpLeavesWholeRequests`, on real nodes.
