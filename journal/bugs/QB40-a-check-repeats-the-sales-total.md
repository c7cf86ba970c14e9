# QB40: A check that was written from the manual refunds the sale's total

Status: fixed.

A model that had read only the manual wrote an idempotent provider's check. Its tools sent `grant.amount`, so its check sent `claim.amount`. That is right for a hold and a charge.
A worker was then killed before it sent a refund of 5,000 from 80,000, and the check refunded 75,000. The ledger had 75,000 paid where the bank had 5,000, and nothing was listed.

**Cause.** A grant's `amount` is its call's, but a claim's was always its sale's total. Only a doc comment named `claim.part.amount`. The ledger cannot see what a check has sent.

**Fix.** If a claim states its purpose, each SDK's worker hands it to a check with the grant's amount in `amount`. That holds for ready, hand-written and batched checks.
A cancel still sees the total, and so does the check of a claim with no purpose, which is all that 0.6.0 had. The proxy repeats the stored arguments, and never sent this amount.

The first fix only named `claim.part.amount` in the manual, which left the trap. Refusing a read of `amount` would have left the refund in doubt, and Go cannot refuse the read of a field.

**Tests.** Each saw 220 for a refund of 80 from 300 without the fix: `TestACheckSeesTheGrantsAmountAndACancelTheTotal` in Go, and the tests with "the amount of its grant" in their names in Python's and TypeScript's money tests.
