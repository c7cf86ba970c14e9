# A706: a cancel excuses no refused follow-up

Status: fixed.

A model tester found it on real nodes. In TypeScript and Go, a step caught a refund's CONFLICT, cancelled the sale, and was UNMET.

**Cause.** The failure also went a second time, with no terms, and no cancel excuses that.

**Fix.** It goes once, with its terms.

**Test.** `aCancelOrTheFreeNightMendsARefusedFollowUp` in client, and "a cancel excuses a refused refund" in `approvals.test.ts`.
