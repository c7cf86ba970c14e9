# K310: sale gives the token unread (TypeScript)

Status: fixed. Found by a model tester.

A TypeScript tool sends `grant.sale`, which for a new sale is its token. The reply is lost, the claim is voided with no check, and the retry books a second room. Only the second is listed.

**Cause.** `termsOf` in `grant.ts` hands the token out as a plain field. Python's `grant.sale` counts as a read.

**Script.** `test/finds/clients/ts_sale_gives_the_token_unread.py`

**Fix.** Reading a new sale's `sale` reads its token.

**Test.** "a new sale's name counts as its token" in `sdk/typescript/test/slips.test.ts`.
