# H7: a dry claim needs what it cancels

Status: fixed.

An independent tester, a model, found it. A dry charge was granted on the one room that `dry.cancelled` named, and the real one was UNMET.

Those effects now meet no need, and an effect that rests on one differs. They still count if a claim in `dry.beside` matches the need, or a dry run of "replace the room,
then pay" would be refused.

`internal/server/ledger/testdata/scenarios/one_by_one.txt` shows it, and failed before the fix.
`TestADryClaimGetsTheAnswerThatItsClaimThenGets` compares the two answers in seeded traffic.
