# E25: a deposit that a payment's guard takes overtakes a booking that is refused

Status: fixed.

A tester (a model) found it while trying to break the fix of [T3](T3-retry-pays-while-its-bookings-guard-runs.md), which caused it. In Go and TypeScript a guard's own calls skipped all ordering, so as not to wait for that guard.

They now rank no later than their guard, and otherwise wait like any call.

Tests: `aDepositInAChargesGuardDoesNotOvertakeTheHotel` in `client`, and its twin in `sdk/typescript/test/unsent.test.ts`.
