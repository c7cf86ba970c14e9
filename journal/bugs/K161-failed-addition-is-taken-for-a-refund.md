# K161: a failed addition is partly taken for a refund

Status: fixed.

A tester (a model) found it while trying to break the fix of [K124](K124-second-correction-takes-a-good-refund-back.md). The next price was 320 for 330, and 0.5.0 gives 300. It takes a failed part, and a later refund whose actual amount was not the claimed one.

**Cause.** A failed part stayed in the totals, and a person's correction was shared out among the parts by a guess.

**Fix.** A part that ends leaves the totals at once, and the later parts keep their own amounts. See [money as parts](../money-as-parts.md).

**Test.** `guesses.txt` in `internal/server/ledger/testdata/scenarios`.
