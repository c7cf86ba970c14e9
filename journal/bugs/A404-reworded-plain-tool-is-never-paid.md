# A404: a plain tool is never paid if its model rewords an argument

Status: fixed.

A model tester found it. A plain tool takes dollars and a note, and calls a protected function with cents. The model words the note anew each time that it is told to ask again. Six approvals of one amount pay nothing. That breaks K91. 0.7.0 does not have it.

**Cause.** `pausedTerms` in `ledger/approved_terms.go` finds a learnt amount only by the hash of all the arguments.

**Fix.** An unforeseen call may also have any amount that its model was told in the attempt that asks.

Test: `test/finds/new-approvals/reworded_plain_tool_is_never_paid.py`.
