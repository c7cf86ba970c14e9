# KU10: two different calls with no request count as one

Status: fixed.

A reviewer (a model) found it in 0.6.0. A `perform` with no `request` was handed any effect of its step with the same slot, provider and amount.

**Fix.** Such a call is refused in its first run. See [stated requests](../stated-requests.md).

Tests: `test_a_call_with_no_request_is_refused_in_its_first_run` and `test_a_retry_is_judged_by_its_request_and_not_by_its_function` in `sdk/python/tests/test_sameness.py`.
