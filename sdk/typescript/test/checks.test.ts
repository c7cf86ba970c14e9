import assert from "node:assert/strict";
import { test } from "node:test";
import { type Claim, Declined, fencingCheck, idempotentCheck, lookupCheck, opaqueCheck } from "intentledger";

const HOUR = 3_600_000;
const { signal } = new AbortController();

function claim(ageMs = 0, state = "in_doubt"): Claim {
  return { token: "T", request: { cents: 5 }, state, claimedAtMs: Date.now() - ageMs, amended: [] } as unknown as Claim;
}

test("only an explicit null bars a token", async () => {
  assert.deepEqual(await fencingCheck(() => "")(claim(), signal), { outcome: "exists", receipt: "" });
  assert.deepEqual(await fencingCheck(() => null)(claim(), signal), { outcome: "barred" });
  await assert.rejects(fencingCheck(() => undefined)(claim(), signal), /returned undefined/);
  for (const miss of [false, []]) await assert.rejects(fencingCheck(() => miss)(claim(), signal), /instead of a receipt or null/);
});

test("a lookup never bars, and hides no second hit", async () => {
  assert.deepEqual(await lookupCheck(() => [])(claim(), signal), { outcome: "absent" });
  assert.deepEqual(await lookupCheck(() => ["a"])(claim(), signal), { outcome: "exists", receipt: "a" });
  await assert.rejects(lookupCheck(() => ["a", "b"])(claim(), signal), /2 effects/);
  await assert.rejects(lookupCheck(() => "" as never)(claim(), signal), /no array/);
  for (const miss of [null, undefined, false, []]) await assert.rejects(lookupCheck(() => [miss])(claim(), signal), /a miss/);
});

test("a key is repeated only while it surely lives", async () => {
  const sent: unknown[] = [];
  const hits: string[] = [];
  const check = idempotentCheck({ keyLifetimeMs: 24 * HOUR, repeat: (request, { token }) => (sent.push([request, token]), "paid"), search: () => hits });
  assert.deepEqual(await check(claim(17.9 * HOUR), signal), { outcome: "exists", receipt: "paid" });
  for (const unsafe of [claim(18.1 * HOUR), claim(48 * HOUR), claim(-4 * HOUR), claim(0, "void")]) {
    assert.deepEqual(await check(unsafe, signal), { outcome: "unknown" });
  }
  hits.push("found");
  assert.deepEqual(await check(claim(48 * HOUR), signal), { outcome: "exists", receipt: "found" });
  assert.deepEqual(sent, [[{ cents: 5 }, "T"]]);
  assert.throws(() => idempotentCheck({ keyLifetimeMs: HOUR, marginMs: 0, repeat: () => 0 }), { code: "invalid" });
});

test("a repeat of an amendment is shown what it amends", async () => {
  const check = idempotentCheck({ keyLifetimeMs: HOUR, repeat: (_, { amended }) => 220 - (amended.at(-1)?.amount ?? 0) });
  const amended = [{ ...claim(), token: "FIRST", receipt: "paid", receiptLeftOut: false, amount: 300 }];
  assert.deepEqual(await check({ ...claim(), amended }, signal), { outcome: "exists", receipt: -80 });
});

test("a repeat's refusal bars only if it is a stored one", async () => {
  const keys = { keyLifetimeMs: HOUR, repeat: () => Promise.reject(new Declined("401")) };
  await assert.rejects(idempotentCheck(keys)(claim(), signal), Declined);
  assert.deepEqual(await idempotentCheck({ ...keys, isStoredDecline: () => true })(claim(), signal), { outcome: "barred" });
});

test("a person is told once of an opaque claim, and again if that failed", async () => {
  let told = 0;
  const check = opaqueCheck(() => assert.notEqual(++told, 1));
  await assert.rejects(check(claim(), signal));
  for (let i = 0; i < 2; i++) assert.deepEqual(await check(claim(), signal), { outcome: "unknown" });
  assert.equal(told, 2);
});
