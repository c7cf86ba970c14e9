# Z5: a charge that is cancelled and made again takes its refund back

Status: fixed.

A tester (a model) found it in 0.3.0. A replacement kept a refund of 50, and a cancel with a new charge in the same step did not.

Only a named base or a lost effect passed its refunds on. Since [J3](J3-cancelled-charge-is-never-made-again.md) such a charge is listed until its step finishes or pays again,
and it now passes them on for as long. A transcript in `wanted.txt` had pinned the old answer, and has the new one.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
