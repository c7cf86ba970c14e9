# KU7: yen and euros are added

Status: fixed.

A tester (a model) found it in 0.6.0. With no budgets, 30,000 yen and 200 euros were charged as 30,200.

**Cause.** An amount needed no unit. A room of 30,000 yen with a flight of 200 euro cents sent the same claims as one of 30,000 cents with that flight.

**Fix.** From level 7 a charge, a hold and a priced booking name their currency, and no payment is granted for several effects if one has an amount with no currency.
See [stated money](../stated-money.md).

**Test.** `stated_money.txt` among the ledger's scenarios.
