# E2: the proxy gives no answer if an outage begins just after the grant

Status: fixed.

A tester (a model) found it in 0.3.0. With a `wait` of 3 s there was no answer in 45. The cause and the fix are those of [E1](E1-proxy-sends-a-cancelled-call.md).

Test: `TestAnOutageDuringATokensReadIsAnsweredAsUnknown` in `test/mcp`.
