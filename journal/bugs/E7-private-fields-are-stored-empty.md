# E7: in TypeScript, an object with private fields is stored as {}

Status: fixed.

A tester (a model) found it in 0.3.0. A retry with another card was handed the first receipt, and a check sent no card. JSON sees only an object's own fields.

**Fix.** A request or a step's input may hold an instance of a class only if that has a `toJSON`. A request may hold no function. Receipts are stored as before.

**Attempts.** Up to 0.8.0 the SDK read the class's source for `#private` fields, `WeakMap`s, symbols and what four compilers make of those. Each pattern bred a bug (A606, K705), and a method that read a closure still passed.
Storing what the getters give was rejected: every retry across the upgrade with a computed getter would have differed.

**Tests.** "an instance of a class is a request only if it has a toJSON" and "a request that keeps data in a WeakMap" in `sdk/typescript/test/doubts.test.ts`.
