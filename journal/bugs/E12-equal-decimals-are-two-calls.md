# E12: equal Decimals are two calls

Status: open.

A tester (a model) found it in 0.3.0. `Decimal("300")` and `Decimal("300.0")` are stored as two strings. An equal retry is refused as Differs, or under `replace` or `swap`
cancels and books again. Nothing stands twice.

Nothing was built. Dropping the zeros would have a check send "10.5" where the tool sent "10.50", and every such retry across the upgrade would differ. Comparing strings as
numbers in the ledger would take the codes "007" and "7" for one call. What is left to try is a digest that the SDK sends beside the request, which is a new field.

Test: `test/known/run.py E12`.
