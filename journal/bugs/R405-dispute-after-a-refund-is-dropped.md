# R405: a lost dispute after a refund is refused for ever

Status: fixed.

A model tester found it on real nodes. The ledger kept 220 where the bank had −80, with nothing listed.

**Cause.** An outside refund could not be more than was paid.

**Fix.** It may be as much as the sale ever took. If it overdraws the sale, that is listed as CONTRADICTED.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`.
