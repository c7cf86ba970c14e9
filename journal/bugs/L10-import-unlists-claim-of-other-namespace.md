# L10: an import takes another namespace's claim off its list

Status: fixed.

Two independent testers (models) imported a claim's task name and token in another namespace. The first claim left `ListWaiting` and the metrics, though it was
still open. [A6](A6-import-hides-another-namespaces-claim.md) is the same bug, and [L9](L9-import-stops-check-of-other-task.md) has the same cause.

**Cause.** A leader's list of waiting claims knew a claim by its token, and its chores by namespace and token. An import may bring any token.

**Fix.** Both are keyed by namespace, task and token. The cursor of `ListWaiting` has the task's hash, or a page could end between two claims with one token and one time.

A provider's queue still knows a chore by its token, as workers and providers do. So claims that share one take turns: a partition offers one at a time, and
the queue defers an offer while another partition's stands. Before, the later offer took the place of the earlier for good. A longer key in the chore's id
would have been simpler, but an old node would ignore the marks in such an id, and one batch could hold a token twice.

**Tests.** `TestSecuredCluster` ("an import's token"), `TestEveryTaskThatHasATokenIsListed` and `TestTasksThatShareATokenTakeTurnsAtItsChores`.

**Cost.** A chore that shares its token waits half a second at a time. A leader of 0.2.0 ignores the deferral, so its chore waits for the next leader.
