# TU3: a middleware's retry asks again after a no, and pays after Stale

Status: fixed.

A tester (a model) saw `ToolRetryMiddleware` ask a person again after a no in `before`. The second half was found while mending that: its retry of a charge that was Stale went through, though no model had heard of the change.

**Cause.** The middleware runs the tool again within the same call of the model. The SDK took that for a caller who had read the refusal.

**Fix.** Within one call of the model, a no and a Stale are raised again as they were.

Tests: `test_a_middleware_that_retries_tools_does_not_ask_again_after_a_no` and `test_a_middleware_that_retries_tools_does_not_pay_for_a_room_that_has_changed`.
