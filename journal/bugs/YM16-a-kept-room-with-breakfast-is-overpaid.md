# YM16: a kept room with breakfast is overpaid

Status: fixed.

A model tester found it. It came with the fix of YM5. A retry kept a room of 450, added 30, and charged the 930 that it believed in.

**Cause.** A kept room that had been amended was passed over.

**Fix.** It counts while its sale stands.

**Test.** The scenarios in `kept_prices.txt`.
