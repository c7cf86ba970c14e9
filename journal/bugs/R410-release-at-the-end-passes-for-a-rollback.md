# R410: release at the end passes for a rollback

Status: fixed.

A model tester found it. A step books the Ritz, replaces it, holds a card, releases that and fails. Every retry is refused. It is RU34 again, which 291740c3 brought back. That breaks C18. 0.7.0 has it too.

**Cause.** `hasRolledBack` in `misled.go` takes any last release before a failure for a rollback, and the whole book is then dropped.

Test: `test/finds/new-rules/release_at_the_end_passes_for_a_rollback.py`.

**Fix.** A rollback forgets only the calls about its own sale.

**Test.** R410 in `retrace.txt`.
