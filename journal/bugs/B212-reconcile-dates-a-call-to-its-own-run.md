# B212: reconcile dates a call to its own run

Status: fixed.

A tester (a model) found it. May's refund was missed on June's statement.

**Cause.** A call had only the time of its recording.

**Fix.** An import stores `made-at`, which `reconcile` takes from `--until` by default.

**Test.** `TestARecordedRefundKeepsItsKeyItsTokenAndItsPeriod`.
