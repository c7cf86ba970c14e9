# A709: a tool's own error passes for a lost reply

Status: fixed, for a provider that states `needs_token`.

A model tester found it on real nodes. A tool at a lookup provider failed before it sent anything, with "area_code=512", "failed: 503 euros" or Pydantic's error for broken JSON. Its claim waited for a person.

**Cause.** The SDKs judged by an error's wording whether a call had left.

**Fix.** The patterns are gone. With `needs_token`, any error before the token is read frees the slot at once. Without it, any such error waits for a person, and the worker logs what to state. See [PS1](PS1-a-call-with-no-token-is-made-twice.md).

Test: `test_an_error_before_the_token_needs_no_person_if_every_call_carries_one` in `sdk/python/tests/test_unsent.py`.
