# XS8: Stripe's library crashes on the gateway's errors

Status: fixed.

A model tester used Stripe's Python library through the gateway. A 504 or a 409 became an `AttributeError`, so its advice never reached the agent.

**Cause.** The library takes a text in `error` for an OAuth error.

**Fix.** A request with `X-Stripe-Client-User-Agent` gets `error` as an object, as that API gives it. All others get what the manual says.

**Test.** `TestStripesLibraryGetsErrorsInStripesForm`.
