# A704: a refund mends no refused release

Status: fixed.

A model tester found it on real nodes. In TypeScript, a step caught the CONFLICT of a charge's release, refunded all of it, and was UNMET for ever.

**Cause.** The fix of K708 sent that failure with its terms.

**Fix.** That is undone. Go and Python still want the release, as they did before.

**Test.** "a refund mends a refused release" in `approvals.test.ts`.
