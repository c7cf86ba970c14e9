# PY4: a tool that omits its token is charged twice

Status: fixed at lookup providers. At a provider with `needs_token` it is a limit.

A reviewer (a model) read it in observe-only.md. A tool that never sent its token timed out after its charge. The check searched for the token, found nothing, and voided the claim. The retry charged again.

**Fix.** A tool that fails, and has not read its token, says so in its Fail. ABSENT then voids nothing, so a hit or a person settles the claim.
Observe-only mode logs calls that return with their token unread as `no_token`, so a roll-out finds such tools first. Counting them among the verdicts broke a program that adds those up.

At first only a timeout or a broken connection counted, which left [PS1](PS1-a-call-with-no-token-is-made-twice.md).

**A killed worker.** At a provider with a late-call bound, each SDK now logs that a tool starts, and that it reads its token. If the attempt ends between the two, no miss voids the claim.
A fenced worker's late read or Fail lifts that. It costs two writes for each call, and a person for a worker that dies between them. `needs_token`, or `SendsToken` in Go, saves the person.

Marking the grant itself would save a write. But a worker that never got its grant's answer cannot say that it sent nothing, so each failover would leave claims for a person.

**Limit.** `needs_token`, and a check that answers BARRED, state that no call goes without the token. A tool that is killed while it waits, and one that is killed after a call with no token, send the same requests.
The first must be freed with no person (P1), and the second must not be.

Tests: `token_unread.txt`, `test_a_search_by_token_frees_no_call_that_may_have_gone_without_one` in `sdk/python/tests/test_unsent.py`, and
"a search frees no call that may have gone without its token" with the next two scenarios in `test/conformance/scenarios/unsent.txt`.
