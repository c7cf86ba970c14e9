# RU18: retry after hold release charge

Status: fixed.

An independent tester (a model) found it. A retry is refused for ever if its step held, released and then charged in one slot, or captured or added and then cancelled that sale.

**Cause.** A claim that its own step has cancelled is not kept for the retry to repeat, so the call meets what now has the slot.

**Fix.** The hold is handed over, with the charge that stands in its place. The step cannot finish until it has repeated or kept that charge.

The [call book](../call-book.md) also hands over a capture whose sale has gone. The retry cannot finish until it has repeated that cancel, which avoids [QA13](QA13-retry-is-handed-a-dead-capture.md).

Tests: `retrace.txt`, `replay.txt` and `rolled_back.txt` among the ledger's scenarios.
