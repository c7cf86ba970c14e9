# H10: a cancellation goes out during a hold

Status: fixed, but for a limit.

A model tester found it on real nodes. For some seconds after a task's `Begin` was HELD, workers were still handed its cancellation.

**Cause.** A provider's queue may be on another partition, and kept an old offer until it timed out.

**Fix.** The queue asks the claim's partition before each hand-out. See [the decision](../unwanted-chores.md).

**Test.** `hand_out.txt` among the ledger's scenarios, and `TestAWithheldCancellationEndsTheOfferOfAnEarlierLeader`.

**The limit.** A worker that was handed the chore before the hold may call its provider after it. Nothing that the ledger does comes between.
