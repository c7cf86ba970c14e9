# H4: a pending amendment hides its new price

Status: fixed.

An independent tester (a model) found it. A paid room of 300 was amended, the hotel answered "pending", and its webhook confirmed 450. The charge was not unfounded, and both steps were done.

**Cause.** Whether an amendment had changed its base was decided once, at its commit.

**Fix.** Any later word that gives it another amount marks the base as changed, as the commit would have (`recordWord`). If the provisional amount differed and the final
one does not, the charge stays listed, which is safe.

**Test.** "A pending amendment that is confirmed at a new price" in `internal/server/ledger/testdata/scenarios/late.txt`, and `TestWhatStandsAndWhatWasSpentAreTheSameInAnyOrderOfFindingsAndReports`.

**What is left.** A claim's `refunded` is worked out from the amount that its amendment claimed, and does not follow a later one.
