# X3: "It is right as it is" writes a room off

Status: fixed.

An independent tester (a model) found it. A room had a refused cancellation and a dead step. The console offered "It is right as it is" and "Accept the loss", and both sent KEPT,
which wrote the room off. The charge then left it out.

**Cause.** The console offered a choice for each loose end, though the ledger gives an outcome one meaning for a claim.

**Fix.** Of two choices with one outcome the console offers only the one that the ledger would take, and it has "Go on using it", which sends EXISTS.
`settle --outcome kept` says that it would write the effect off, and asks for `--state`.

**Test.** `test/console/late.test.js`, and `TestACloseThatIsLeftWithARefusedCancellationSaysSo`.

**Cost.** A claim with two such loose ends takes two findings.
