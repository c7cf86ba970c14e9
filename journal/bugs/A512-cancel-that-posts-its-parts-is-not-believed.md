# A512: a TypeScript cancel that posts its sale's parts is not believed

Status: open.

A model tester found it. A TypeScript cancel posts `claim.amended` as JSON, and its provider undoes the whole sale of 350. The step is told KEPT, and the ledger still has 350 paid. That breaks K55, K43. 320b17fc does not have it.

**Cause.** Since K520, `cancel` in sdk/typescript/src/chores.ts counts no serialization of the list as a read, even of the list alone.

**Script.** `test/finds/new-approvals/cancel_that_posts_its_parts_is_not_believed.py`
