// Calls that were never sent, pauses, and steps that a model would end with an apology.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { advising, Declined, type Grant, idempotentCheck, type LedgerError } from "intentledger";
import { charging, fixture, never } from "./hotel.js";

const { ledger, trip, warnings } = await fixture();

/** An idempotent provider, whose check would make the charge. */
async function payment() {
  const charges = new Set<string>();
  const charge = async (_request: unknown, { readToken }: Pick<Grant, "readToken">) => (charges.add(await readToken()), "paid");
  const provider = { name: randomUUID(), check: idempotentCheck({ repeat: charge, keyLifetimeMs: 3_600_000 }) };
  await ledger.setProvider(provider);
  const task = randomUUID();
  return { charges, charge, task, step: { task, step: "pay" }, effect: { ...charging, request: "card", provider } };
}

test("a destructured token is an error at an idempotent provider, and charges nothing", async () => {
  const { charges, task, step, effect } = await payment();
  // eslint-disable-next-line @typescript-eslint/no-deprecated
  const pay = ledger.protect({ ...effect, request: () => "card", call: (_: null, { token }) => assert.fail(token) });
  await assert.rejects(ledger.run(step, () => pay(null)), { code: "invalid", message: /readToken\(\)/ });
  assert.deepEqual([(await ledger.getTask(task)).open, charges.size], [[], 0]);
});

test("a tool that still waits at the deadline, token unread, is declined", async () => {
  const { charges, charge, task, step, effect } = await payment();
  const giveUp = new AbortController();
  const grants: Grant[] = [];
  const call = (grant: Grant) => (grants.push(grant), giveUp.abort(new Error("too late")), never());
  await assert.rejects(ledger.run({ ...step, signal: giveUp.signal }, (attempt) => attempt.perform({ ...effect, call })), /too late/);
  await assert.rejects(Promise.all(grants.map((grant) => charge(null, grant))), { code: "sealed" });
  assert.deepEqual([(await ledger.getTask(task)).open, charges.size], [[], 0]);
});

test("a framework's pause reaches the caller, even after the call", async () => {
  const { hotel, step, stay } = await trip();
  const pause = Object.assign(new Error("approve?"), { name: "GraphInterrupt" });
  const call = async (grant: Grant) => (await hotel.book(grant), Promise.reject(pause));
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
  const inner = ledger.protect({ ...stay, request: () => "a room", intent: { kind: "car" }, before: () => Promise.reject(new Declined()), call: () => "never" });
  const call = async (grant: Grant) => (await hotel.book(grant), inner(null));
  assert.equal(await ledger.run({ ...step, allowUndone: true }, async (attempt) => (await attempt.perform({ ...stay, call })).receipt), "room-1");
});

test("a model's apology is not the step's result", async () => {
  const { hotel, step, stay } = await trip();
  const book = advising(ledger.protect({ ...stay, request: () => "a room", call: (busy: boolean, grant) => (busy ? Promise.reject(new Declined("busy")) : hotel.book(grant)) }));
  await assert.rejects(ledger.run(step, async () => (await book(true), "I will try later.")), { code: "unmet", message: /still to be done: lodging/ });
  assert.equal(await ledger.run(step, async () => (await book(true), book(false))), "room-1");
});

test("a charge that was started first still waits for the hotel beside it", async () => {
  const { hotel, step, stay } = await trip();
  await assert.rejects(ledger.run(step, async (attempt) => (await attempt.perform(stay), assert.fail("a crash"))), /a crash/);
  await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
    const charge = attempt.perform({ ...stay, ...charging });
    const suite = attempt.perform({ ...stay, request: "suite" });
    await Promise.all([assert.rejects(charge, { code: "drift" }), assert.rejects(suite, { code: "differs" })]);
    await attempt.perform(stay);
  });
  assert.equal(hotel.calls, 1);
});

test("a late-call bound of 0 is refused", async () => {
  await assert.rejects(ledger.setProvider({ name: randomUUID(), lateCallBoundMs: 0 }), { code: "invalid", message: /leave it out/ });
});

test("a token that is not awaited cannot become a key, and charges nothing", async () => {
  const { charges, task, step, effect } = await payment();
  const misuses = [(token: unknown) => new Headers({ key: token as string }), (token: unknown) => JSON.stringify({ token })];
  for (const misuse of misuses) {
    await assert.rejects(ledger.run(step, (attempt) => attempt.perform({ ...effect, call: ({ readToken }) => misuse(readToken()) })), /must be awaited/);
  }
  assert.deepEqual([(await ledger.getTask(task)).open, charges.size], [[], 0]);
});

test("an undone step says what stands, and only its own refusal reopens it", async () => {
  const { step, stay } = await trip();
  const book = (options = {}) => ledger.run({ ...step, ...options }, async (attempt) => (await attempt.perform({ ...stay, ifDiffers: "keep" })).receipt);
  await book();
  await ledger.run({ ...step, step: "change" }, async (attempt) => (await attempt.perform({ ...stay, request: "suite", ifDiffers: "replace" })).receipt);
  const reopen = (await book().catch((error: unknown) => error)) as LedgerError;
  assert.match(reopen.advice ?? "", /has since been cancelled.*This stands now: <data>lodging/s);
  await assert.rejects(book({ step: "other", reopen }), { code: "invalid", message: /reopen/ });
  assert.equal(await book({ reopen }), "room-2");
});

test("settings that were not applied are warned of", async () => {
  const name = randomUUID();
  await ledger.setProvider({ name, lateCallBoundMs: 60_000 });
  await ledger.setProvider({ name, lateCallBoundMs: 1_000 });
  assert.match(warnings.join("\n"), /keeps its stricter settings.*version 1/);
});

test("a check that goes by the stamp alone is not misled by a wrong clock", async (t) => {
  const ages: number[] = [];
  const { step, effect } = await payment();
  const check = ({ claimedAtMs }: { claimedAtMs: number }) => (ages.push(Date.now() - claimedAtMs), { outcome: "exists", receipt: "paid" } as const);
  const provider = { name: randomUUID(), check };
  await ledger.setProvider(provider);
  const trueNow = Date.now;
  const call = () => (t.mock.method(Date, "now", () => trueNow() - 30 * 3_600_000), Promise.reject(new Error("timed out")));
  await ledger.run(step, async (attempt) => (await attempt.perform({ ...effect, provider, call })).receipt);
  assert.deepEqual(ages.map((age) => age > 24 * 3_600_000), [true]);
});

test("a batch that fails each item with its tokens unread charges nothing", async () => {
  const { charges, step, effect } = await payment();
  const effects = ["ann", "bob"].map((subject) => ({ intent: { kind: "payout", subject }, request: subject }));
  const provider = { ...effect.provider, keysPerItem: true, name: randomUUID() };
  await ledger.setProvider(provider);
  const attempt = await ledger.begin(step);
  assert.ok(!attempt.done);
  const results = await attempt.performAll({ provider, effects, call: (grants) => grants.map(() => new Error("frozen")) });
  await attempt.release();
  assert.deepEqual([results.map(({ status }) => status), charges.size], [["rejected", "rejected"], 0]);
});

test("a charge does not overtake the guard of the hotel beside it", async () => {
  const { hotel, step, stay } = await trip();
  await assert.rejects(ledger.run(step, async (attempt) => (await attempt.perform(stay), assert.fail("a crash"))), /a crash/);
  await ledger.run({ ...step, patienceMs: 1_000, allowUndone: true }, async (attempt) => {
    // The guard ends only once the charge has, so the charge either overtakes it or is refused.
    const charge = attempt.perform({ ...stay, ...charging });
    const suite = attempt.perform({ ...stay, request: "suite", before: () => charge.then(() => true, () => true) });
    await Promise.all([assert.rejects(charge, { code: "drift" }), assert.rejects(suite, { code: "differs" })]);
    await attempt.perform(stay);
  });
  assert.equal(hotel.calls, 1);
});

test("a charge goes once the guard beside it has passed, and a guard's own call does not wait for it", async () => {
  const { hotel, step, stay } = await trip();
  await assert.rejects(ledger.run(step, async (attempt) => (await attempt.perform(stay), assert.fail("a crash"))), /a crash/);
  await ledger.run(step, async (attempt) => {
    const before = () => attempt.perform({ ...stay, intent: { kind: "approval" } }).then(() => true);
    const done = await Promise.all([attempt.perform({ ...stay, ...charging }), attempt.perform({ ...stay, before })]);
    assert.deepEqual(done.map(({ receipt }) => receipt), ["room-3", "room-1"]);
  });
  assert.equal(hotel.calls, 3);
});

test("a call that returns with its token unread at a fencing provider is listed", async () => {
  const { step, stay, task } = await trip();
  await ledger.run(step, async (attempt) => {
    await attempt.perform(stay);
    await attempt.perform({ ...stay, ...charging, call: () => "needs a manager" });
  });
  assert.deepEqual((await ledger.getTask(task)).open.map(({ receipt, looseEnds }) => [receipt, looseEnds]), [["needs a manager", ["contradicted"]]]);
});

for (const repeated of [false, true]) test(`a deposit in a ${repeated ? "repeated" : "new"} charge's guard does not overtake the hotel beside it`, async () => {
  const { hotel, step, stay } = await trip();
  const earlier = repeated ? [stay, { ...stay, ...charging }] : [stay];
  await assert.rejects(ledger.run(step, async (attempt) => (await Promise.all(earlier.map((effect) => attempt.perform(effect))), assert.fail("a crash"))), /a crash/);
  await ledger.run({ ...step, patienceMs: 1_000, allowUndone: true }, async (attempt) => {
    const deposit = () => attempt.perform({ ...stay, intent: { kind: "deposit" } }).then(() => true);
    const charge = attempt.perform({ ...stay, ...charging, before: deposit });
    const suite = attempt.perform({ ...stay, request: "suite", before: () => charge.then(() => true, () => true) });
    await Promise.all([assert.rejects(charge, { code: "drift" }), assert.rejects(suite, { code: "differs" })]);
    for (const effect of earlier) await attempt.perform(effect);
  });
  assert.equal(hotel.calls, earlier.length);
});
