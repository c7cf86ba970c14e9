# RT3: a loop loses its declined item

Status: fixed.

A model tester found it on real nodes. A loop of four payouts had the second declined. Its retry stalled for ever, or finished without that payout and with nothing listed. A loop of 3,000 with 300 declines failed its `Finish` as invalid.

**Cause and fix.** See [loops](../loops.md).

**Tests.** `TestExhaustiveLoopMakesEachItemOnce`, `TestALoopOfThousandsWithHundredsOfDeclinesFinishes` and `loops.txt`.
