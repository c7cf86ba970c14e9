import assert from "node:assert/strict";
import { test } from "node:test";
import { dateOf, day, free, json, Ledger, type LedgerOptions, nights } from "intentledger";

test("a date is its days since 1970, as written", () => {
  assert.deepEqual(nights("1969-12-31", "2028-02-29"), { from: -1, to: 21243 });
  for (const date of ["2030-05-03", "2030-05-03T23:59:59-11:00", "2030-05-03T00:00+14:00", { year: 2030, month: 5, day: 3 }]) {
    assert.equal(day(date), 22037);
  }
  assert.equal(day("0001-01-01"), -719162);
  assert.equal(dateOf(22037), "2030-05-03");
});

test("what is not clearly one date is refused", () => {
  const bad = ["2030-02-29", "2030-13-01", "05/03/2030", "2030-5-3", "2030-05-033", "", new Date(), null, undefined, 22037, { year: 2030, month: 5, day: 1.5 }];
  for (const date of bad) assert.throws(() => day(date as string), { code: "invalid" }, JSON.stringify(date));
});

test("free leaves out what the holders cover", () => {
  const holder = (from: number, to: number) => ({ intent: { kind: "lodging", span: { from, to } } });
  assert.deepEqual(free({ from: 1, to: 10 }, [holder(8, 12), holder(3, 5), holder(4, 6)]), [
    { from: 1, to: 3 },
    { from: 6, to: 8 },
  ]);
  assert.deepEqual(free({ from: 1, to: 10 }, [{ intent: { kind: "lodging" } }]), []);
});

test("equal values have equal bytes, and none is silently lost", () => {
  assert.deepEqual(json.encode({ b: [{ y: 1, x: 2 }], a: "é" }), json.encode({ a: "é", b: [{ x: 2, y: 1 }] }));
  assert.equal(json.decode(json.encode(undefined)), undefined);
  for (const lossy of [NaN, { rooms: new Map([[1, 2]]) }, [new Set()], 1n, new Response()]) assert.throws(() => json.encode(lossy), TypeError);
  assert.deepEqual(json.decode(new Uint8Array([0xff, 0])), new Uint8Array([0xff, 0]));
});

test("an integer comes back whole, though a number would print like it", () => {
  for (const id of [1234567890123456800n, -1234567890123456800n, 2n ** 60n]) assert.deepEqual(json.decode(json.encode({ id })), { id });
  assert.deepEqual(json.decode(json.encode([2 ** 53, -0.5])), [2 ** 53, -0.5]);
});

test("a large number comes back as that number, though it prints like an integer that it does not hold", () => {
  for (const at of [1_790_000_000_123 * 1e6, -(2 ** 60), 2 ** 53 + 2, 1e21]) for (const value of [at, { at }]) assert.deepEqual(json.decode(json.encode(value)), value);
});

test("bad options are refused by name", () => {
  const cases: [LedgerOptions, RegExp][] = [
    [{ addrs: [] }, /addrs is empty/],
    [{ addrs: "localhost" }, /not HOST:PORT/],
    [{ addrs: "http://localhost:7400/path" }, /not HOST:PORT/],
    [{ addrs: "localhost:70000" }, /not HOST:PORT/],
    [{ addrs: "http://localhost:1,https://localhost:2" }, /asks for TLS/],
    [{ key: "two\nlines" }, /printable ASCII/],
    [{ caFile: import.meta.filename + ".absent" }, /reading the CA file/],
    [{ caFile: import.meta.filename }, /no PEM certificate/],
    [{ silenceMs: 50 }, /silenceMs is 50/],
  ];
  for (const [options, message] of cases) assert.throws(() => new Ledger(options), { code: "invalid", message });
});

test("an integer that no number holds keeps its digits", () => {
  const stored = '{"account":1234567890123456789,"ids":[-9007199254740993,9007199254740991,0.12345678901234568],"note":"\\" 1234567890123456789"}';
  const value = json.decode(Buffer.from(stored));
  assert.deepEqual(value, { account: 1234567890123456789n, ids: [-9007199254740993n, 9007199254740991, 0.12345678901234568], note: '" 1234567890123456789' });
  assert.equal(Buffer.from(json.encode(value)).toString(), stored);
  for (let n = 1n; n < 10n ** 30n; n = n * 7n + 3n) assert.equal(String((json.decode(Buffer.from(`[${n}]`)) as unknown[])[0]), String(n));
});
