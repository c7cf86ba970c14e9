# MN2: the lapse of a partly captured hold needs a person

Status: fixed.

A tester (a model) found it in 0.6.0. 90 of 100 was captured, and the rest lapsed. The payment was disputed, and its refund refused.

**Cause.** ENDED for one part of a chain may mean the whole.

**Fix.** For a stated hold it releases the rest. A chain of plain totals is still listed, because it looks the same as a charge with a refund and an addition.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`.
