# RX2: an outside sale is refunded twice in a large task

Status: fixed.

A task refunds a sale from outside, and then some hundreds of others. A refund that brought the first sale again, under another subject, was granted. The ledger looked only among the task's latest 1,000 effects.

**Fix.** Each import already reads the history into an index, to find its twins. That index now has the payments by their ids, so the whole task is compared. The walk that it replaces took 2 to 5 ms a refund on busy cores.

**Test.** `TestAnOutsideSaleIsNotRefundedInTwoSlotsOfALargeTask`.
