# KU7: yen and euros are added

Status: open in part, as the last paragraph says. Before that: fixed.

A tester (a model) found it in 0.6.0. With no budgets, 30,000 yen and 200 euros were charged as 30,200.

**Cause.** Amounts had no unit.

**Fix.** A claim and a budget may name a currency. Totals keep currencies apart, a budget refuses another, and a charge for the plain sum is refused. Amounts that name none still cannot be told apart.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`.

**Still open.** 30,000 yen and 200 euros are charged as 30,200. The trigger: No currency (the default). It has no failing test yet.
