# K51: a change back is replayed as a success, and its charge goes

Status: fixed.

A tester (a model) found it in 5cb80ac. A room went to 900 and then to 300. The model asked for 900 again with its charge. The amendment was replayed, and 900 was charged.

The cause and the fix are those of [K40](K40-replay-lets-a-charge-pay-the-old-price.md). The replay of an amendment that states a total now also names the token that makes the change again.

Test: "nor does the replay of a change back" of `TestAnAmendedEffectIsNotTakenForItsFirstCall` in `test/mcp/amended_test.go`.
