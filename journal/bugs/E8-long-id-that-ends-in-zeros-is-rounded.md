# E8: in TypeScript, a long id that ends in zeros is rounded

Status: fixed.

A tester (a model) found it in 0.3.0. `1234567890123456800n` came back as a number, so a check paid the account that ends in 768.

The decoder asked how the number prints, and not what it holds. It now asks both.

Test: "an integer comes back whole, though a number would print like it" in `sdk/typescript/test/values.test.ts`.
