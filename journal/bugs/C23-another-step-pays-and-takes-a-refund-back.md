# C23: a payment step beside a change of hotel takes a refund back

Status: fixed.

A tester (a model) found it while trying to break the fix of [C1](C1-change-of-hotel-takes-a-refund-back.md). 0.4.0 had it too. The new charge was 500 for 450.

**Cause.** My first fix looked only at what the paying step had cancelled itself. It now looks at what any unfinished step has.

**Test.** `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
