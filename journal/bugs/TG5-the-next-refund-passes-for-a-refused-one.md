# TG5: the next refund of a loop passed for a refused one

Status: fixed.

A model tester found it in Go and TypeScript. A refund of 150 from a sale of 100 was CONFLICT. The next, of 30 under another key, was made, and the step finished without the first.
Even a refund that a retry was only handed did that.

**Cause.** Since K708 those SDKs took any follow-up that moved money the same way for a correction. That was a guess.

**Fix.** The guess is deleted. As in Python and the manual, only the same purpose and key make it good.

**Test.** `aRepeatedChargeMakesNoRefusedRefundGood` in client, and "is made good only under its own key" in `approvals.test.ts`. Both had asserted the guess.
