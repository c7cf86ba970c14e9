# YU3: a late decline frees nothing at a provider that nobody serves

Status: open.

A model tester paused a worker past its lease inside a tool, which then raised `Declined`. The claim stayed in doubt, and its retry waited for a person.

**Cause.** A late decline voids a claim only once a worker has said that its provider has no check.

**No fix has been tried.** It could be voided wherever no check can repeat the call.

**Test.** `test/finds/declines/late_decline_frees_nothing_under_ask.py`.
