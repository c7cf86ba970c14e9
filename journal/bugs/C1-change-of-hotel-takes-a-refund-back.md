# C1: a change of hotel takes an earlier refund back

Status: fixed.

An independent tester (a model) found it in 0.4.0, in plain use. One step cancelled a part-refunded charge and its room, booked another and paid 500 for 450.

**Cause.** It is the rest of [Z5](Z5-cancelled-charge-forgets-its-refund.md). A cancelled charge passed its refunds on only while it was listed as UNPAID, which it is not once no room stands.

**Fix.** A claim also takes them from a charge that an unfinished step has cancelled, and whose place no other has taken. I did not keep the charge listed: a whole trip that is cancelled would wait for a person if its step never finished.

**Test.** `late_words.txt` in `internal/server/ledger/testdata/scenarios`. The model has the rule too.
