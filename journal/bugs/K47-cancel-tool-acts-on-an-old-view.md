# K47: the proxy's cancel tool acts on an old view

Status: fixed.

A tester (a model) found it in 5cb80ac. Another session amended a room. A model that had not seen that cancelled it, with no refusal.

A cancel picks the newest amendment, in a step of its own that counts on nothing, so the ledger has no view to judge. The proxy now refuses to cancel an amendment that its session
was not given, until the model cites that amendment's token.

Cost: with a proxy for each call, every cancel of an amended effect takes one confirmation.

Test: "a cancel is shown someone else's change" of `TestAnAmendedEffectIsNotTakenForItsFirstCall` in `test/mcp/amended_test.go`.
