# K52: the cancel of an amended import passes its first amount

Status: fixed.

A tester (a model) found it in 5cb80ac. An import of 300 was amended to 250, and its cancel refunded `{result.price}`, 300.

The fix of [Q10](Q10-proxy-cancels-by-the-amount-in-the-result.md) ran only for effects that one of the file's tools had made. It now runs for all.

Test: "an import is not cancelled by its first amount" of `TestAnAmendedEffectIsNotTakenForItsFirstCall` in `test/mcp/amended_test.go`.
