# R410: release at the end passes for a rollback

Status: fixed.

A model tester found it. A step books the Ritz, replaces it, holds a card, releases that and fails. Every retry is refused. It is RU34 again, which 291740c3 brought back. That breaks C18. 0.7.0 has it too.

**Cause.** `hasRolledBack` in `misled.go` takes any last release before a failure for a rollback, and the whole book is then dropped.

Test: `test/finds/new-rules/release_at_the_end_passes_for_a_rollback.py`.

**Fix.** A rollback forgets only the calls about its own sale.

**Test.** R410 in `retrace.txt`.

**The retry tests the card again.** Take a second program, which releases its hold and fails because a search outside the ledger found nothing. Its retry finds something, and keeps the hold.
Both send the same requests up to the retry's hold. One could be handed the released hold, and the other needs a new one, as in R403 and R408. Those two scripts have a decline in between, but a rollback needs none.
So the hold is made anew, which moves no money. The script first allowed no new call. It now allows just that hold and its release, demands that the first retry finishes, and runs the second program too. It fails on 0.7.0.
