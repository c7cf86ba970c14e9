# K512: half a cancellation forgets a lost dispute

Status: fixed.

A model tester found it. A dispute over an added 100 was lost and recorded, and the sale was cancelled. The entries came to 100, and Stripe had 0.

**Cause.** The amount that did not go back left lost disputes out.

**Fix.** Both Stripe providers take off those that the sale has on record. If nothing is then left, the sale is cancelled.

Tests: "half a cancellation counts a lost dispute", in both SDKs.
