# ZA11: the retry of a declined item lists its whole loop

Status: fixed.

A model tester had one of 30 payouts declined. The retry paid only that one and kept the rest, and all 29 were listed. It was never released.

**Cause.** The first form of [XM9](XM9-a-models-loop-pays-a-respelled-payee-twice.md)'s fix took any new grant for a respelling.

**Fix.** An item that the earlier attempt had itself asked for passes nothing. [ZA9](open/ZA9-a-declined-spelling-hides-a-second-payout.md) is the price.

**Test.** `test/finds/shared-sales/retry_of_a_declined_item_lists_the_whole_loop.py`.
