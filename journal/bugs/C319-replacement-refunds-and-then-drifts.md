# C319: a replacement refunds its charge, and is then DRIFT

Status: fixed.

A tester (a model) found it in b9761348. A step pays with `cancel_on_loss`, books a flight and dies. Its retry replaces the charge. The old one is refunded, and the new one is then DRIFT. That breaks the promise C59.

**Cause.** `mayPayOldPrice` in `owed.go` takes the charge that the replacement itself cancelled for one that went with a need.

Test: `test/finds/core/replacement_refunds_and_then_drifts.py`.

**Fix.** A charge that its own replacement has cancelled does not count as lost with a need.

**Test.** C319 in `retrace.txt`.
