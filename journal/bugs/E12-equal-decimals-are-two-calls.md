# E12: equal Decimals are two calls

Status: fixed.

A tester (a model) found it in 0.3.0. `Decimal("300")` and `Decimal("300.0")` are stored as two strings. An equal retry was refused as Differs, or under `replace` or `swap` cancelled and booked again.

**Fix.** The request is stored as before. Beside it the SDK sends `decimals`, which marks the strings that were Decimals, and the ledger compares those places of both requests by value.
So it also covers calls that an older SDK stored, and amendments, turns and observers.

**Rejected.** Dropping the zeros would have a check send "10.5" where the tool sent "10.50". Comparing all strings as numbers would take the codes "007" and "7" for one call.
Comparing in the SDK would need a read before each claim, which another step could overtake.

**Cost.** A request that holds a number in quotes is walked once more.

Tests: `test_equal_decimals_are_one_call`, `TestOnlyTheStringsThatAreSaidToBeDecimalsAreComparedByValue`.
