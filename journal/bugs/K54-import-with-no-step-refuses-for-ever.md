# K54: after an import with no step, the proxy can never book one more of its kind

Status: fixed.

A tester (a model) found it in 5cb80ac. The refusal named an `in_addition_to` token, and the call with that token got the same refusal.

The proxy looked for the token only among what its step had inherited, and such an import is inherited by no step. It now keeps the imports that the ledger asks about, if they are no later
than the cited effect. The refusal lists them beside the step's own effects, so that a later import's token is offered.

Test: `TestOneMoreCanBeBookedBesideImportsWithNoStep` in `test/mcp/amended_test.go`.
