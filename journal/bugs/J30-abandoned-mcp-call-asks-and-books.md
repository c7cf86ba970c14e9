# J30: With `pass`, a call that the proxy gave up on can ask the user, and book

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. MCP does not say which call asks. So a call that has timed out, and whose slot
has been freed, can ask during a later call. A yes then books a second room.

No fix was tried. Without `pass` the proxy passes no more questions once it has given up on a call (`stopsAfterTimeout` in `questions.go`). Doing so always would cure it,
at the cost of all questions until a restart.

[mcp_abandoned_call_asks_and_books.py](../../test/known/finds/admitted/mcp_abandoned_call_asks_and_books.py) shows it on real nodes. Its upstream asks only once the bound
has passed, which no bound could prevent. It passes with no `pass`.
