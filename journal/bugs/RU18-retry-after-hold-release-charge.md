# RU18: retry after hold release charge

Status: open.

An independent tester (a model) found it. A retry is refused for ever if its step held, released and then charged in one slot, or captured or added and then cancelled that sale.

**Cause.** A claim that its own step has cancelled is not kept for the retry to repeat, so the call meets what now has the slot.

Test: `test/known/run.py RU18`.
