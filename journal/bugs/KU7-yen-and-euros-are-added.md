# KU7: yen and euros are added

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

A tester (a model) found it in 0.6.0. With no budgets, 30,000 yen and 200 euros were charged as 30,200.

**Cause.** Amounts had no unit.

**Fix.** A claim and a budget may name a currency. Totals keep currencies apart, a budget refuses another, and a charge for the plain sum is refused. Amounts that name none still cannot be told apart.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`.

**Why the rest stays.** A room of 30,000 yen with a flight of 200 euro cents sends the same claims as a room of 30,000 cents with a flight of 200. Only the second may be charged as 30,200.

Requiring a currency would refuse every program that names none. A narrower rule was built and run: it refused only a charge that needs bookings of different kinds or providers, none with a currency.
Of 200 generated trips, it refused or listed 7 of the 40 that had no fault.

`test/finds/clients/what_a_caller_leaves_unsaid.py KU7` shows what is left.
