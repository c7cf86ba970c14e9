# YK8: a webhook's words are lost

Status: fixed.

A model tester found it. In Go, a refund that was first seen as failed was UNRESOLVED at every delivery. TypeScript refused an outside `add` of -50, and its advice to leave the sign out recorded a rise.

**Cause.** Go dropped the amount of a failed follow-up. TypeScript wanted every amount to be from 0.

**Fix.** Both pass the amount on.

**Test.** `TestARefundThatIsFirstSeenAsFailedIsRecorded`, and TypeScript's "a price that was lowered outside is recorded as an add below 0".
