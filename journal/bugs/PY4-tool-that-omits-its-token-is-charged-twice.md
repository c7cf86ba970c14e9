# PY4: a tool that omits its token is charged twice

Status: open in part, as the last paragraph says. Before that: fixed, with a limit.

A reviewer (a model) read it in observe-only.md. A tool that never sent its token timed out after its charge. The check searched for the token, found nothing, and voided the claim. The retry charged again.

**Fix.** A tool that fails with a timeout or a broken connection, and has not read its token, says so in its Fail. ABSENT then voids nothing, so a hit or a person settles the claim.
Observe-only mode logs calls that return with their token unread as `no_token`, so a roll-out finds such tools first. Counting them among the verdicts broke a program that adds those up.

**Rejected.** The same for every error. A tool that refuses a bad date before it reads its token would then need a person.

**Limit.** A worker that is killed during such a call reports nothing. Knowing that the token was unread would cost a write before every call.

Tests: `token_unread.txt`, and `test_a_search_by_token_frees_no_call_that_timed_out_without_one` in `sdk/python/tests/test_unsent.py`.

**Still open.** A double charge, unlisted. The trigger: A tool leaves out its token, and its worker is killed during the call. It has no failing test yet.
