# K53: with no `amount` in the file, an amended effect is cancelled by its first price

Status: fixed.

A tester (a model) found it in 5cb80ac. A sale of 300 was amended to 250, and its cancel refunded `{args.price}`, 300.

Two missing amounts compared as equal, so the total seemed unchanged. With no amount on record, a cancel that passes any number, or a text that reads as money, now waits for a person,
unless `amends` names the effect by that value.

Test: "nor an effect with no amount by a number" of `TestAnAmendedEffectIsNotTakenForItsFirstCall` in `test/mcp/amended_test.go`.
