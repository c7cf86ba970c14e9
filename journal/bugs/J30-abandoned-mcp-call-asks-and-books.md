# J30: With `pass`, a call that the proxy gave up on can ask the user, and book

Status: fixed.

The project's own journal or manual admitted this, and a model that read them listed it. MCP does not say which call asks. So a call that has timed out, and whose slot
has been freed, can ask during a later call. A yes then books a second room.

**Cause.** With `pass`, the proxy went on passing questions after it had given up on a call.

**Fix.** Once it has given up on a protected call, it passes no more questions until it restarts. A request that was turned away before any tool saw it does not count. Waiting for the call's late answer was ruled out, since a server does not answer a call that was cancelled.

**Cost.** One timeout of a protected call ends all questions of that session.

Test: "a late question books nothing" in `TestProxy`.
