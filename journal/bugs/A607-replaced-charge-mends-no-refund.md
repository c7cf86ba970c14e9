# A607: a replaced charge mends no refused refund

Status: fixed.

A model tester found it. In TypeScript and Go, a step caught a refund's CONFLICT and replaced its charge with a smaller one. It was UNMET at every try.

**Cause.** K608's fix took only a follow-up for the correction.

**Fix.** So is a lower sale that the attempt makes in that slot (K701). Python still wants the refund.

**Test.** "a smaller charge in its sale's place corrects a refused refund" in `approvals.test.ts`.
