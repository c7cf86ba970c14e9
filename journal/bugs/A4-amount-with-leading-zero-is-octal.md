# A4: an amount with a leading zero is read as octal

Status: fixed.

An independent tester (a model) ran `settle --amount 00012500`, as a statement pads it. The ledger recorded 5440, and so it did for `report`.

**Cause.** Go's `flag` reads integers as literals of the language.

**Fix.** Every whole number in a flag of `intentledger` is decimal, through the one function that parses flags. `settle` prints the amount that it has recorded.

**Test.** `TestANumberInAFlagIsDecimal`.

**Cost.** `0x10` and `1_000` are refused.
