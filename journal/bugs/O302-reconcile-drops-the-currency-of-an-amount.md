# O302: reconcile drops the currency of an amount

Status: fixed.

A tester (a model) found it. `reconcile --apply` imports `JPY 30,000` and `200.00 EUR` with no currency, so `spending` adds them up. With `--decimals 2,jpy=0`, it imports `¥30,000` as 3,000,000. It exits with 0.

**Cause.** `importLine` in `internal/tools/reconcile/apply.go` takes the currency only from its column. A symbol picks no decimals unless the ledger has the sale.

**Fix.** A code in the amount is stored. A sale with only a symbol is not imported.

**Test.** `TestVerdicts` and `TestAnImportedSaleHasItsTermsOrIsRefused`.

Script: `test/finds/operator/reconcile_drops_the_currency_of_an_amount.py`.
