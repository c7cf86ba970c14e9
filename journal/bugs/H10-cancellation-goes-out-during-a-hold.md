# H10: a cancellation goes out during a hold

Status: open in part, as the last paragraph says. Before that: fixed.

An independent tester (a model) found it. For some seconds after a task's `Begin` was HELD, workers were still handed its cancellation.

**Cause.** A provider's queue may be on another partition. It keeps a leader's offers until the next one announces itself, and a held leader had nothing to announce.
So the offers stayed until their session timed out.

**Fix.** A leader that withholds a cancellation announces itself to that provider's queue once, with no offer (`Tracker.Withhold`).

**Test.** `TestAWithheldCancellationEndsTheOfferOfAnEarlierLeader`.

**What is left.** The offer stands until that announcement arrives, which is usually within a tick. If the two nodes are cut off from each other, or the restored
history lacks the cancellation altogether, it stands until the session times out, as before. Such a cancellation was committed before the hold.

[unwanted-chores.md](../unwanted-chores.md) says why the rest cannot be prevented.

**Still open.** A cancellation goes out while the ledger is held. The trigger: The provider's queue keeps an old offer until it times out. It has no failing test yet.
