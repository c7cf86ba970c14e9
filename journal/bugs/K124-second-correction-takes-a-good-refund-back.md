# K124: a correction that is made twice takes a good refund back

Status: fixed.

A tester (a model) found it while trying to break the fix of [K62](K62-failed-refund-still-counts.md), which caused it. A person corrected a total, undid that, and entered it again. The next price was 380 for 330.

**Cause.** Each rise came off `refunded`, and a fall put nothing back.

**Fix.** It is worked out from the claimed total each time.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
