# A705: a spare hold passes for a refund

Status: fixed.

A model tester found it on real nodes. In TypeScript and Go, a refund of 80 from a hold of 500 was CONFLICT. The step took its room's 300, let the rest go, and finished.

**Cause.** A release counted as giving money back, and a new sale was compared with the hold.

**Fix.** A release corrects nothing, and a new sale is compared with what was paid.

**Test.** `aNewSaleCorrectsARefusedRefundOnlyIfItGivesThatBack` in client, and "the release of a spare hold mends no refused refund" in `approvals.test.ts`.
