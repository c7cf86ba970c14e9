# C8: a roll from 0.3.0 leaves a refunded charge listed as UNPAID

Status: fixed.

An independent tester (a model) found it in 0.4.0. A step cancelled a charge under a new leader and finished under one of 0.3.0. The charge stayed listed, with the remedy to pay again.

**Cause.** The listing of [J3](J3-cancelled-charge-is-never-made-again.md) began at level 2, where not every leader ends it. It now waits for level 3.

**Cost.** J3 is as it was until the last node of 0.3.0 is upgraded.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
