# O303: import says on record and drops exclusive

Status: fixed.

A tester (a model) found it. A room was reconciled from a statement, which knows no accounts. Its import with `accounts` and `exclusive` is "on record already", with exit 0. Another trip then gets the exclusive slot, and passes the limit.

**Cause.** `isImportOf` in `internal/server/ledger/import.go`, and `twins.go`, compare only the slot, provider, amount and receipt. Another currency, purpose or request passes too.

**Fix.** An import that states a term which its claim lacks is refused. It cannot add that term.

**Test.** `TestAnImportedSaleHasItsTermsOrIsRefused`.

Script: `test/finds/operator/import_says_on_record_and_drops_exclusive.py`.
