# A703: a free night mends no refused addition

Status: open in Python.

A model tester found it on real nodes. An addition of a fourth night named no sale, and was CONFLICT. The step booked that night apart, and was UNMET for ever.

**Cause.** Its failure went with its terms, and the ledger then wants that very addition. Python has long sent those, and TypeScript and Go did since K708.

**Attempt.** In TypeScript and Go, K708 is undone for an addition with a span. The same was tried in Python, and taken back: with no terms, a mere repeat of the first three nights also makes the failure good.
TypeScript and Go have that gap, as in 0.7.0. The cure is for `hasFollowedUp` to accept an addition whose whole span is covered by more than one sale. That was not built.

**Test.** `aCancelOrTheFreeNightMendsARefusedFollowUp` in client, and "the free night mends a refused addition" in `approvals.test.ts`. For Python, `test/finds/new-approvals/free_night_mends_no_refused_addition.py` shows it.
