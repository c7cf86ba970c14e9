# KY11: after `reconcile --apply`, the sums lack the refunds that were in doubt

Status: fixed.

After a restore under load every line matched, yet the ledger had paid 638,336 and the provider had taken 634,485. A confirmed call is FOUND, and a follow-up has no entry until a retry adopts it.
A FOUND room also made the import of its charge UNMET.

**Fix.** A FOUND follow-up with a stated purpose now differs from its line, and `--apply` keeps it. It also keeps what an imported line needs.
Giving a follow-up its entry when it is found would need no command, but changes the rules of every sale's totals. That was not tried.

Tests: `TestTwoCommandsPutTheBooksRightAfterALossUnderLoad` and `TestAChargeIsImportedThoughItsRoomWasInDoubt`.
