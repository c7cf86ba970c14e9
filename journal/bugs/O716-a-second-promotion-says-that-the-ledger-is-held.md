# O716: a second promotion says that the ledger is held

Status: fixed.

A model tester found it on real nodes. `standby promote --from`, run again after the release, said that the cluster grants no claim. It did, and so granted again what the first cluster had booked since (VA1).

**Cause.** The command printed a restore's next steps without looking.

**Fix.** It says that the cluster is not held, and what to reconcile.

**Test.** `TestAPromotionIsARestore` and `test/finds/operator/second_promotion_says_held.py`.
