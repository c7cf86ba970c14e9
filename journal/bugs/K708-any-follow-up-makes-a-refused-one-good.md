# K708: any follow-up makes a refused one good

Status: fixed.

A model tester found it on real nodes. In TypeScript and Go, a step caught the CONFLICT of an addition or a refund. It then captured its hold, or repeated its charge, and finished.

**Cause.** An addition's CONFLICT went without its terms, and any follow-up corrected a refund's. TypeScript went by the sale's last part, and not by the call.

**Fix.** Both go with their terms. Only a follow-up that moves money the same way corrects one, under any key, and a capture never does. An addition of nights is left out (A703).

**Test.** `aCaptureMakesNoRefusedRefundOrAdditionGood` in client, and "is not made good by the capture" and "a repeated hold makes no refused refund good" in `approvals.test.ts`.
