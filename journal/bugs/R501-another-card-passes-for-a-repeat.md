# journal/bugs/R501: a charge to another card passes for a repeat

Status: fixed.

The generated retries found it. A step was handed a refunded charge, cancelled it for another card and died. Its retry was handed the cancelled charge for both calls, and was UNMET.

**Cause.** A refund may change a price, so any priced call counted as the one just before it.

**Fix.** Not if both were priced on the same needs and differ.

**Test.** Seed 2003360 of `retries_test.go`.
