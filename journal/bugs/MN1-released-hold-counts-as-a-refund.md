# MN1: the rest of a hold counts as a refund

Status: fixed.

A tester (a model) found it in 0.6.0. 500 was held and 300 captured. After a swap, a room of 450 was charged 250, and nothing was listed.

**Cause.** Any fall of a charge's total was a refund, and there was no way to say that it was a hold.

**Fix.** The purposes `hold`, `capture` and `release`. With no purpose, a fall to the price is no refund, and a charge that rests on any other fall from above the price is listed.

**Test.** `guesses.txt` in `internal/server/ledger/testdata/scenarios`.
