# YU3: a late decline frees nothing at a provider that nobody serves

Status: open.

A model tester paused a worker past its lease inside a tool, which then raised `Declined`. The claim stayed in doubt, and its retry waited for a person.

**Cause.** A late decline voids a claim only once a worker has said that its provider has no check.

**Why it stays.** A provider's settings do not say that it has no check. One that was set by name, without `needs_token`, may be served by an idempotent check that is repeating the call as the decline comes.
To void that claim would let the retry make a second effect, which is worse than a wait. Serving the provider frees it.

**Left to try.** A setting that says so, or a record that no check has been handed out for the claim.

**Test.** `test/finds/declines/late_decline_frees_nothing_under_ask.py`.
