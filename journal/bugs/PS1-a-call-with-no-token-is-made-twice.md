# PS1: a call with no token is made twice

Status: fixed.

A model tester found it. A tool booked at a lookup provider without its token, and raised `KeyError` as it read the reply. The search missed, the retry booked again, and nothing was listed.

**Cause.** The SDKs took an error for the tool's own refusal unless its type or wording suggested a lost reply.

**Fix.** Any error but `Declined`, with the token unread, leaves the claim to a hit or a person. A provider with `needs_token` is spared that. See [stated requests](../stated-requests.md#whether-a-call-has-left).

Test: `test_a_search_by_token_frees_no_call_that_may_have_gone_without_one` in `sdk/python/tests/test_unsent.py`.
