# YM1: two steps add one difference

Status: fixed.

A model tester found it. It came with the fix of XM6. Two payment steps overlapped, each found the charge short of 150, and 600 was paid for 450.

**Cause.** Every `add` commuted, and XM7's rule knew only the step's own changes.

**Fix.** An `add` is STALE if another step's of the same amount has made the sale fit since its step began.

**Test.** The scenarios in `shared_sales.txt`.
