# A512: a TypeScript cancel that posts its sale's parts is not believed

Status: fixed.

A model tester found it. A TypeScript cancel posts `claim.amended` as JSON, and its provider undoes the whole sale of 350. The step is told KEPT, and the ledger still has 350 paid. That breaks K55, K43. 320b17fc does not have it.

**Cause.** Since K520, `cancel` in sdk/typescript/src/chores.ts counts no serialization of the list as a read, even of the list alone.

**Script.** `test/finds/new-approvals/cancel_that_posts_its_parts_is_not_believed.py`

**Fix.** Serializing the parts counts as using them, except under the name `amended`, where it looks just like a log of the claim. Such a cancel says `coversAmendments`.

**Test.** "a cancel that posts the earlier parts" in `money.test.ts`.
