# G217: a check repeats another amount

Status: fixed.

A model tester found it on real nodes. A tool sent 300, gave the bank's price of 309, and died. Its check repeated the key with 309.

**Cause.** The Mark overwrote the only amount that a check is shown.

**Fix.** A claim remembers the amount that it had when its call left, and its check is shown that.

**Test.** `internal/server/ledger/testdata/scenarios/unclear.txt`.
