import assert from "node:assert/strict";
import { test } from "node:test";
import { json } from "intentledger";

test("a key named __proto__ is stored like any other", () => {
  const stored = json.encode(JSON.parse('{"b":1,"__proto__":{"z":2,"a":3},"A":4}'));
  assert.equal(Buffer.from(stored).toString(), '{"A":4,"__proto__":{"a":3,"z":2},"b":1}');
});

test("a plain value has the same bytes as one that is converted", () => {
  const values = [{ b: [1, -0, undefined, { z: null, 10: {}, 9: [] }], a: "\ud800é", c: undefined }, 1e21, 1e-7, JSON.parse('{"__proto__":{"b":1,"a":2}}') as unknown];
  for (const value of values) assert.deepEqual(json.encode(value), json.encode({ toJSON: () => value }));
});
