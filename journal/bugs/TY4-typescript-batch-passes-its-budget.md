# TY4: a TypeScript batch that prices one item at a time passes its budget

Status: fixed.

A batch priced and sent Ann's seat, and then priced Bob's at 900 against a budget of 700. Reading one token counted as sending all, so the 900 was recorded as spent, and Bob's token was given out.

**Fix.** A price is judged until that item's own token has been read. If it does not fit, the read throws `over_budget`, and the item is declined. A price that was refused for an item that went under another's token is recorded when the call ends.

**Test.** "a batch that prices and sends its items one at a time" in `sdk/typescript/test/doubts.test.ts`.
