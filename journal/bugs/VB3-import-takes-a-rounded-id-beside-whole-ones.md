# VB3: import takes a rounded id beside whole ones

Status: fixed.

A model found it by reading the journal. A rounded id of 16 digits passed.

**Cause.** One whole id vouched for its column.

**Fix.** Each cell is judged alone. One real such id in ten needs `--as-typed`.

**Test.** `TestAnIDOf16DigitsThatEndsInZeroIsRefusedBesideWholeOnes`.
