# T8: a check sends a batch's refused items

Status: fixed.

An independent tester (a model) found it. A TypeScript batch call read no token and answered each item with an Error. The check paid them all.

**Cause.** Only a batch call that threw was asked whether it had read a token.

**Fix.** Such items are declined, and the ledger would void them anyway, since their grants start as unread: see [P1](P1-check-sends-a-call-after-a-deadline.md).

**Test.** "a batch that fails each item with its tokens unread charges nothing", in unsent.test.ts.
