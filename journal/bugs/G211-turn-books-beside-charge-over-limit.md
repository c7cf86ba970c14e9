# G211: a turn books beside a charge that is over its limit

Status: fixed.

A model tester found it on real nodes. A room of 900 was booked, and only then was its charge refused by a limit of 500.

**Cause.** A call that is priced from its needs was judged with no amount.

**Fix.** Limits and budgets take it for the total of its needs, with those that the turn books. The ledger does not know the tool's price function, so a deposit must state its amount if that total does not fit.

**Test.** `TestNothingGetsPastALimit` in `internal/server/ledger`.
