# RU18: retry after hold release charge

Status: fixed for a hold and a charge. The rest is a limit.

An independent tester (a model) found it. A retry is refused for ever if its step held, released and then charged in one slot, or captured or added and then cancelled that sale.

**Cause.** A claim that its own step has cancelled is not kept for the retry to repeat, so the call meets what now has the slot.

**Fix.** The hold is handed over, with the charge that stands in its place. The step cannot finish until it has repeated or kept that charge.

**Limit.** A retry need not repeat a cancel, so nothing would keep it from finishing on a capture whose sale has gone. Handing that over caused [QA13](QA13-retry-is-handed-a-dead-capture.md). The refusal now says what happened, and what to do.

Test: `replay.txt` and `rolled_back.txt` among the ledger's scenarios.
