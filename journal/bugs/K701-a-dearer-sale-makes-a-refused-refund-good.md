# K701: a dearer sale makes a refused refund good

Status: fixed.

A model tester found it on real nodes. In TypeScript and Go, a step caught the CONFLICT of a refund of 80 from a hold of 300. It replaced the hold with a charge of 300, and finished.

**Cause.** The fix of A607 took any new sale for the correction.

**Fix.** The new sale must be lower than what was paid, or else held, by the whole refund. If the refund was more than that, any lower one will do. Python still wants the refund itself.

**Test.** `aNewSaleCorrectsARefusedRefundOnlyIfItGivesThatBack` in client, and "corrects no refused refund" in `approvals.test.ts`.
