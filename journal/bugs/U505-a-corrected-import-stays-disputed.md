# U505: a corrected import stays disputed

Status: fixed.

A model tester found it. In a hold, a row is refused with the advice to say what it amends. With `amends` it is imported, with exit 0. The room stays DISPUTED, and its follow-ups are refused because "a part of it has ended", until a person settles it. It came with the fix of O506.

**Cause.** `disputeOvertaken` in `internal/server/ledger/import_terms.go` disputes the holder, and the import that explains it inherits the dispute.

**Fix.** The holder remembers the refused line's token. An amendment with that token does not inherit the dispute, unless it has another cause too, such as a second refused token. Any other amendment inherits it, and now also the bar on swaps.

**Test.** `TestACorrectedLineEndsItsDispute`, `TestAnotherLineLeavesARoomOvertaken`, and `test/finds/operator/corrected_import_stays_disputed.py`.
