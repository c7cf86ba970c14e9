# CO1: a failed refund counts again in a revived sale

Status: fixed.

The generated test of entries found it. A sale's last refund had failed, and the sale was cancelled. A person then said that it exists, and its entries came to 20 less than its claims.

**Cause.** That finding cleared the mark that a sale has ended. On a follow-up, the same mark says that the part has failed.

**Fix.** A failed follow-up keeps the mark.

**Test.** `TestEntriesNeverChangeAndAddUpAcrossAnUpgrade`, with seed 11.
