# A705: a spare hold passes for a refund

Status: open for a charge. It is fixed for a release.

A model tester found it on real nodes. In TypeScript and Go, a refund of 80 from a hold of 500 was CONFLICT. The step took its room's 300, let the rest go, and finished.

**Cause.** A release counted as giving money back, and a new sale is compared with the hold.

**Fix.** A release corrects nothing.

**Attempt.** Comparing a new charge with what was paid bred A717, and was undone. So a charge of 300 in the hold's place still passes. Comparing it with the total of its needs was not tried.

**Test.** "the release of a spare hold mends no refused refund" in `approvals.test.ts`. For the charge, `test/finds/new-approvals/spare_hold_passes_for_a_refund.py` shows it.
