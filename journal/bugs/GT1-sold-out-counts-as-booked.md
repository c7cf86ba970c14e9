# GT1: the proxy counts `sold_out` as booked

Status: fixed.

A reviewer (a model) read it in 0.6.0's manual. For a tool with no `done`, any answer that lacked a known word of failure was a success, so `{"status": "sold_out"}` was committed as a room and then paid for.

**Fix.** Success now needs evidence. Without `done`, the answer's status must be a word of success. 0.7.0 also believed an id with no status, but a failure may have one.
For any other answer the proxy runs the provider's search at once. If that finds the effect, the model gets the tool's own answer. Otherwise the call is in doubt.

**Rejected.** Refusing at the start every tool with neither `done` nor a search would stop files whose tools answer `{"status": "charged"}`, which work rightly. Such a tool gets a warning instead.
Sending every unclear answer through the ledger's check closes the task's gate, and gives the model the search's record in place of its answer.

**Cost.** One search for such an answer. With no search, a success in other words is "outcome unknown" until the file has a `done`.

Tests: the cases of `TestSuccessNeedsEvidence`, from "a status that is no success" on.
