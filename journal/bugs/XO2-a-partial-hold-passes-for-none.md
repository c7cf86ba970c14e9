# XO2: `reconcile` takes a partial hold for none

Status: fixed.

A model tester held three nodes of six. `reconcile --apply` recorded no pending charge and noted no left line, and after the release 29 of 60 retries were granted a second charge.

**Cause.** The ledger counted as held only if every partition was.

**Fix.** Each line goes by the hold of its own task's partition, and one with no task by whether any is held. See [partial holds](../partial-answers.md).

**Test.** `TestEachLineIsJudgedByItsOwnPartitionsHold`, on six nodes.
