# C20: a charge that moves to another slot gives its refund twice

Status: fixed.

A tester (a model) found it while trying to break the fix of [C1](C1-change-of-hotel-takes-a-refund-back.md), which caused it. A step replaced a part-refunded charge by one for other nights, and paid for a new room in the old slot. Both got the refund.

**Cause.** My first fix took a charge's place for free while nothing stood in its slot. It now goes by the flag that a cancel sets, and that the commit of a successor clears.

**Test.** Two cases in `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
