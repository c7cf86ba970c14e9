# W6: a bare confirmation drops the amount and the receipt

Status: fixed.

An independent tester (a model) found it. A CONFIRMED with no amount made a claim FOUND. The actual amount and the receipt then came from a check or a fenced `Commit`, and were
dropped. The budget was overspent.

**Cause.** A message counted only if it moved its claim. Five places each guessed whether an amount was the provider's, by comparing it with the claimed one.

**Fix** (`ledger/word.go`). A claim records which kind of word gave its amount and its receipt. Every word is weighed against that, whether or not it moves
the claim, and the weightiest stands. Taking the greatest is the same in any order, and for any number of copies. Claims from before level 2 keep the old guess.

**Test.** `TestWhatStandsAndWhatWasSpentAreTheSameInAnyOrderOfFindingsAndReports` draws 1,000 stories of one effect, and tells each in five orders, with repeats. The witness in
`property_test.go` predicts late amounts, receipts and fees too.

**What failed.** At first a late final word filled in the receipt but left the claim pending, so each copy was news again. `test/model` caught that at seed 7943.

**Cost.** Three more bytes in the fact of a commit that gives an amount. The first report that only agrees with the record now costs a fact. Where a report and a
final `Commit` disagree the report now stands in either order, and no longer the later one. Two words of one weight that disagree still depend on their order; two reports are then listed.
