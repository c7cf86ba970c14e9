# A509: a deadline frees an async call that went without its token

Status: fixed.

A model tester found it. An async Python tool books at a lookup provider with no token, and its step's deadline passes as it awaits the reply. The search misses, and the retry books again. That breaks K24; providers.md. 320b17fc has it too.

**Cause.** `_record` in `_core/send.py` does not count a cancellation as a lost reply, as Go and TypeScript do. Its Fail then lifts the logged start.

**Script.** `test/finds/new-approvals/deadline_frees_a_call_with_no_token.py`

**Fix.** A cancelled call counts as one that may have left.

**Test.** `test_a_search_by_token_frees_no_call_that_timed_out_without_one`.
