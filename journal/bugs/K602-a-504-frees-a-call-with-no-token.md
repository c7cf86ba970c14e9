# K602: a 504 frees a call that went without its token

Status: fixed, within the limit of [PY4](PY4-tool-that-omits-its-token-is-charged-twice.md).

A model tester found it. A tool with no token booked at a lookup provider, and then got a 504, a reply cut short or SystemExit. The search missed, and the retry booked again.

**Cause.** Each SDK took any error but a timeout or a broken connection for the tool's own refusal.

**Fix.** A server's failure, by its status or its words, a garbled reply, an exit and a panic now count as a call that may have left.
A tool that omits its token, and words a failure with no trace of those, still looks like one that refuses a bad date. That one must need no person.

Tests: `test_a_search_by_token_frees_no_call_that_timed_out_without_one`, "a search frees no call with no token" in `doubts.test.ts`, `TestWhichErrorsShowThatACallMayHaveLeft` and `aPanicWithNoTokenIsNotFreedByAMiss`.
