# A705: a spare hold passes for a refund

Status: fixed.

A model tester found it on real nodes. In TypeScript and Go, a refund of 80 from a hold of 500 was CONFLICT. The step took its room's 300, by a capture or by a new charge, and finished.

**Cause.** The SDK guessed that a release, or a new sale of at most 420, had given the 80 back.

**Fix.** The guess is gone. Only a follow-up that moves money the same way, or a cancel of the sale, makes a refused refund good.

**Attempt.** Comparing a new charge with what was paid bred [A717](open/A717-a-retry-refunds-what-a-lower-charge-gave-back.md), and was undone.

**Test.** `aNewSaleCorrectsNoRefusedRefund` in client, and "only a refund corrects a refused refund" in `approvals.test.ts`.
