# approval_outlives_shortened_stay

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, an approval paid the old price of a shortened stay.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
