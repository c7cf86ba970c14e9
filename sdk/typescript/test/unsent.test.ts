// Calls that were never sent, pauses, and steps that a model would end with an apology.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { advising, Declined, type Grant, idempotentCheck } from "intentledger";
import { fixture, never } from "./hotel.js";

const { ledger, trip } = await fixture();

/** An idempotent provider, whose check would make the charge. */
async function payment() {
  const charges = new Set<string>();
  const charge = (_request: unknown, { readToken }: Pick<Grant, "readToken">) => (charges.add(readToken()), "paid");
  const provider = { name: randomUUID(), check: idempotentCheck({ repeat: charge, keyLifetimeMs: 3_600_000 }) };
  await ledger.setProvider(provider);
  const task = randomUUID();
  return { charges, charge, task, step: { task, step: "pay" }, effect: { intent: { kind: "payment" }, provider } };
}

test("a destructured token is an error at an idempotent provider, and charges nothing", async () => {
  const { charges, task, step, effect } = await payment();
  // eslint-disable-next-line @typescript-eslint/no-deprecated
  const pay = ledger.protect({ ...effect, call: (_: null, { token }) => assert.fail(token) });
  await assert.rejects(ledger.run(step, () => pay(null)), { code: "invalid", message: /readToken\(\)/ });
  assert.deepEqual([(await ledger.getTask(task)).open, charges.size], [[], 0]);
});

test("a tool that still waits at the deadline, token unread, is declined", async () => {
  const { charges, charge, task, step, effect } = await payment();
  const giveUp = new AbortController();
  const grants: Grant[] = [];
  const call = (grant: Grant) => (grants.push(grant), giveUp.abort(new Error("too late")), never());
  await assert.rejects(ledger.run({ ...step, signal: giveUp.signal }, (attempt) => attempt.perform({ ...effect, call })), /too late/);
  assert.throws(() => grants.map((grant) => charge(null, grant)), { code: "sealed" });
  assert.deepEqual([(await ledger.getTask(task)).open, charges.size], [[], 0]);
});

test("a framework's pause reaches the caller, even after the call", async () => {
  const { hotel, step, stay } = await trip();
  const pause = Object.assign(new Error("approve?"), { name: "GraphInterrupt" });
  const call = (grant: Grant) => (hotel.book(grant), Promise.reject(pause));
  await assert.rejects(ledger.run(step, (attempt) => attempt.perform({ ...stay, call })), (error) => error === pause);
  assert.equal(await ledger.run(step, async (attempt) => (await attempt.perform(stay)).receipt), "room-1");
  assert.equal(hotel.calls, 1);
});

test("a pause that its framework catches does not finish the step", async () => {
  const { step, stay } = await trip();
  const before = () => Promise.reject(Object.assign(new Error("approve?"), { is_bubble_up: true }));
  await assert.rejects(ledger.run(step, (attempt) => attempt.perform({ ...stay, before }).catch(() => "paused")), { code: "unmet" });
  assert.equal(await ledger.run(step, async (attempt) => (await attempt.perform(stay)).receipt), "room-1");
});

test("a nested guard's decline does not void the outer effect", async () => {
  const { hotel, step, stay } = await trip();
  const inner = ledger.protect({ ...stay, intent: { kind: "car" }, before: () => Promise.reject(new Declined()), call: () => "never" });
  const call = (grant: Grant) => (hotel.book(grant), inner(null));
  assert.equal(await ledger.run(step, async (attempt) => (await attempt.perform({ ...stay, call })).receipt), "room-1");
});

test("a model's apology is not the step's result", async () => {
  const { hotel, step, stay } = await trip();
  const book = advising(ledger.protect({ ...stay, request: () => null, call: (busy: boolean, grant) => (busy ? Promise.reject(new Declined("busy")) : hotel.book(grant)) }));
  await assert.rejects(ledger.run(step, async () => (await book(true), "I will try later.")), { code: "unmet", message: /"lodging" was left undone/ });
  assert.equal(await ledger.run(step, async () => (await book(true), book(false))), "room-1");
});

test("a charge that was started first still waits for the hotel beside it", async () => {
  const { hotel, step, stay } = await trip();
  await assert.rejects(ledger.run(step, async (attempt) => (await attempt.perform(stay), assert.fail("a crash"))), /a crash/);
  await ledger.run(step, async (attempt) => {
    const charge = attempt.perform({ ...stay, intent: { kind: "payment" } });
    const suite = attempt.perform({ ...stay, request: "suite" });
    await Promise.all([assert.rejects(charge, { code: "drift" }), assert.rejects(suite, { code: "differs" })]);
  });
  assert.equal(hotel.calls, 1);
});

test("a tool's own error says what was cancelled for it", async () => {
  const { step, stay } = await trip();
  const own = new RangeError("no suites");
  await ledger.run(step, async (attempt) => {
    await attempt.perform(stay);
    await assert.rejects(attempt.perform({ ...stay, request: "suite", ifDiffers: "replace", call: () => Promise.reject(own) }), (error) => error === own);
  });
  assert.match(own.message, /^no suites \(before that, "lodging" at .* was cancelled\)$/);
});

test("a late-call bound of 0 is refused", async () => {
  await assert.rejects(ledger.setProvider({ name: randomUUID(), lateCallBoundMs: 0 }), { code: "invalid", message: /leave it out/ });
});
