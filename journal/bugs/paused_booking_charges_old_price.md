# paused_booking_charges_old_price

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, a paused run charged a price from before a change.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `sdk/typescript/test/rules.test.ts`.
