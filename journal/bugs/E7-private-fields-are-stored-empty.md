# E7: in TypeScript, an object with private fields is stored as {}

Status: fixed.

A tester (a model) found it in 0.3.0. A retry with another card was handed the first receipt, and a check sent no card.

JSON sees only an object's own fields. A request is now refused if one of its objects has no `toJSON`, and its class uses `#private` fields or it has getters and nothing else.
Storing what the getters give was rejected: every retry across the upgrade with a computed getter would have differed. A class that keeps a part of its data in a closure or
a `WeakMap` still cannot be seen through. Receipts are stored as before.

Test: "a request with private fields is refused before the claim" in `sdk/typescript/test/attempts.test.ts`.
