# E7: in TypeScript, an object with private fields is stored as {}

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

A tester (a model) found it in 0.3.0. A retry with another card was handed the first receipt, and a check sent no card.

JSON sees only an object's own fields. A request is now refused if one of its objects has no `toJSON`, and its class uses `#private` fields or it would be stored as `{}` though it has members, or one of its getters gives nothing for a copy of what is stored, as with a `WeakMap`.
Storing what the getters give was rejected: every retry across the upgrade with a computed getter would have differed.
Receipts are stored as before.

Test: "a request with private fields is refused before the claim" in `sdk/typescript/test/attempts.test.ts`, and "a request that keeps data in a WeakMap" in `doubts.test.ts`.

**Narrowed.** A request is now refused if it holds a function anywhere, as `{ brand: "visa", number: () => "4242" }` does. The test in `doubts.test.ts` has that case.

It is also refused if the source of its class reads a `WeakMap` by `this`, a `#private` field that was compiled away, a symbol's field or one that is not enumerable.
Test: "a request whose method reads" in `doubts.test.ts`. Cost: a class that keeps only a cache there needs a `toJSON`.

**Why the rest stays.** A method may read a closure, or call a function that does, and the SDK must not call a method such as `charge()`.
That is [TS9](TS9-typescript-takes-two-calls-for-one.md), whose expected failure shows it.
