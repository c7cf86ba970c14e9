# TY1: a TypeScript loop finishes without its declined item

Status: fixed.

A loop paid sellers 1, 3 and 4, and logged the decline of seller 2. Its retry was refused seller 2 as DRIFT, repeated 3 and 4, and finished. The SDK reported every repeat as kept, and the ledger took that for a return to a first choice.

**Fix.** A repeat counts as kept only after a failure in its own slot, or in changing it. A deliberate `keep` is reported with no intent. With `inLoop` the retry makes the missing item.

**Test.** "a loop that is not stated never finishes without its declined item" in `sdk/typescript/test/loops.test.ts`.
