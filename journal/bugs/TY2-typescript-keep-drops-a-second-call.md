# TY2: in TypeScript, keep drops a second call of one attempt

Status: fixed.

One attempt sent a welcome and an invoice to one slot, with `ifDiffers: "keep"` or `"keep_or_swap"`. The invoice was handed the welcome's receipt, and the step finished.

**Fix.** In plain code one effect answers one call of an attempt. A second, different call is `differs`, also in a batch, and in whichever order a retry asks.

**Test.** "a second mail to one slot is not dropped" and "a retry's effect is kept for only one of its calls" in `sdk/typescript/test/loops.test.ts`.
