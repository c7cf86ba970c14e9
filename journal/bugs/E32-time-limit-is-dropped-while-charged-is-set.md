# E32: a time limit is dropped while `charged` is set

Status: fixed.

A tester (a model) found it in 0.4.0. A signal handler's `TimeoutError` vanished if it came while `grant.charged` was being written, and its `RuntimeError` became `Ended`.

The SDK caught those classes for its own timeout and for a closed loop. With the fix of [E31](E31-signal-in-a-tokens-read-hangs-the-client.md) it catches only `queue.Empty`.

Test: `test_a_time_limit_anywhere_in_the_setting_of_an_amount_reaches_the_tool`.
