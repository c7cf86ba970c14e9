# U405: an imported change takes its whole sale off the card

Status: fixed.

A model tester found it on real nodes, in 07d5debb. A room of 300 with no currency counts on a card in dollars. An amendment in euros is imported. The card then shows 0, and grants all of its limit again. Release 0.7.0 is right.

**Cause.** `stakesOfImport` in `ledger/asks.go` also drops the limits that the amendment has from its base.

**Fix.** An imported amendment keeps its sale's limits, and asks only the others about its currency.

**Test.** `TestAnImportedAmendmentStaysAtItsSalesLimit` in `internal/server/ledger`, and `test/finds/new-limits/imported_change_takes_its_sale_off_the_card.py`.
