# K608: a repeated charge makes a refused refund good

Status: fixed.

A model tester found it. In TypeScript and Go, a step caught the CONFLICT of a refund, repeated its charge, and finished with no refund made.

**Cause.** The corrected refund may have another key, so the failure went without its terms. Any success in its slot then made it good.

**Fix.** It also goes with its terms, until some follow-up in that slot has succeeded.

Tests: `aRepeatedChargeMakesNoRefusedRefundGood` in client, and "a repeated charge makes no refused refund good" in `approvals.test.ts`.
