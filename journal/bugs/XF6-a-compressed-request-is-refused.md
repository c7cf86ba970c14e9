# XF6: a compressed request is refused

Status: a stated limit.

A model tester used a client library that compresses its JSON. Every protected request got a clear 415, and nothing was sent.

**Cause.** The gateway must read a body to name its call, and may have to put a token into it.

**Fix.** None. To unpack and pack again would be a new feature, and would break a signature over the body. [The manual](../../docs/gateway.md#reference) now names the limit.

**Test.** `TestNoSpellingOfAProtectedRequestPasses` holds the refusal.
