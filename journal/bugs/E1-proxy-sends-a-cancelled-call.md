# E1: the proxy sends a call that the agent cancelled while it was unsent

Status: fixed.

A tester (a model) found it in 0.3.0. The links to the cluster stalled just after the grant, the agent cancelled, and two seconds later the room was booked.

The fix of [P1](P1-check-sends-a-call-after-a-deadline.md) made the token's read wait for a write. The proxy had stopped heeding the agent, and its own deadline, just before that read.
It now does so just after. If the read has landed and the decline cannot, an idempotent check still makes the call.

Test: `TestACallThatIsCancelledDuringItsTokensReadIsNotSent` in `test/mcp`.

[unwanted-chores.md](../unwanted-chores.md) says why the rest cannot be prevented.
