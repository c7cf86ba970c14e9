# Q1: a retry that is handed another step's charge refunds it twice

Status: fixed.

An independent tester, a model, found it. A step ran `pay()`, was handed an earlier step's charge, refunded 50 and was killed. Its identical retry refunded again.

A hand-over left an effect's later amendments to be repeated only if the part that it matched was the step's own. Otherwise it accounted for the
step's amendment, which then passed for new. Now any later part that the step has yet to repeat keeps the effect owed, whoever made the first.

`internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix. A retry that stops after `pay()` is now DRIFT until it repeats or keeps its refund, as for a charge of its own.
