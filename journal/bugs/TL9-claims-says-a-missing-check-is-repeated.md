# TL9: `claims` says that a missing check is repeated

Status: fixed. Found by a model tester.

For a provider with no check it said that the last check "is repeated", and to look up a token that was never sent.

**Cause.** A worker with no check answers UNKNOWN, as one whose provider is down does.

**Fix.** Such a finding has `no_check`. The listing then says that only a person can settle the claim. Advice names the request, not the token, if the token may not have been sent.

**Test.** `TestOnlyAPersonSettlesACallThatHasNoCheck` in test/api.
