# N107: a request is dropped for a room that is then given up

Status: fixed.

A checker (a model) found it under load in 0.6.0. A step was UNDONE over the room of a later step that had not finished. That step's retry chose other nights, so nobody booked these.

**Fix.** The answer is BUSY until the later step has finished, so the queue tries again. See [dropped-requests.md](../dropped-requests.md).

Test: `not_replaced.txt` among the ledger's scenarios.
