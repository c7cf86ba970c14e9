# I20: a later amount rewrites `refunded` in a task's past

Status: fixed.

A tester (a model) found it before 0.4.0 was released, in the record of a rolling upgrade under load. One event of a history showed `refunded` 35, and later 7.
The entries of `ListEffects` changed in the same way. A claim's present value was right.

Counting refunds by their actual amounts caused it. `refunded` used to be fixed at the grant, so past events took it from the claim's present state.
A claim now keeps the value from before each recount, which costs a few bytes for each.

Test: `TestALaterAmountLeavesThePastOfARefundAsItWas` in `internal/server/ledger`.
