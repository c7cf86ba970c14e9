# E7: in TypeScript, an object with private fields is stored as {}

Status: open in part, as the last paragraph says. Before that: fixed.

A tester (a model) found it in 0.3.0. A retry with another card was handed the first receipt, and a check sent no card.

JSON sees only an object's own fields. A request is now refused if one of its objects has no `toJSON`, and its class uses `#private` fields or it would be stored as `{}` though it has members, or one of its getters gives nothing for a copy of what is stored, as with a `WeakMap`.
Storing what the getters give was rejected: every retry across the upgrade with a computed getter would have differed. An object that keeps only a part of its data in a closure
still cannot be seen through. Receipts are stored as before.

Test: "a request with private fields is refused before the claim" in `sdk/typescript/test/attempts.test.ts`, and "a request that keeps data in a WeakMap" in `doubts.test.ts`.

**Still open.** A different call is handed the first one's receipt, and is told "done". The trigger: No `request`, and the choice is in a dict, list, object, global or closure. All three SDKs. It has no failing test yet.
