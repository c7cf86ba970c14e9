import assert from "node:assert/strict";
import { test } from "node:test";
import { json } from "intentledger";

test("a key named __proto__ is stored like any other", () => {
  const stored = json.encode(JSON.parse('{"b":1,"__proto__":{"z":2,"a":3},"A":4}'));
  assert.equal(Buffer.from(stored).toString(), '{"A":4,"__proto__":{"a":3,"z":2},"b":1}');
});
