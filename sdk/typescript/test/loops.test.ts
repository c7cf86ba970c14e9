// No item of a loop is lost, and no call is taken for another.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Attempt, Declined, type Effect, type Grant, type LedgerError } from "intentledger";
import { eventually } from "./cluster.js";
import { charging, fixture } from "./hotel.js";

const { ledger, trip } = await fixture();
const crash = () => Promise.reject(new Error("crash"));
const decline = () => Promise.reject(new Declined("try again later"));

/** Its loop logs a failure and goes on. The bank declines the given sellers once. */
async function payouts(count: number, isDeclined: (seller: number) => boolean, more: Partial<Effect<string>>) {
  const { hotel: bank, step } = await trip();
  const [paid, declined] = [new Array<number>(), new Set<number>()];
  async function work(attempt: Attempt) {
    for (let seller = 1; seller <= count; seller++) {
      const call = (grant: Grant) => (isDeclined(seller) && !declined.has(seller) ? (declined.add(seller), decline()) : (paid.push(seller), bank.book(grant)));
      await attempt.perform({ intent: { kind: "payout", subject: `seller-${seller}` }, provider: bank, request: seller, call, ...more }).catch(() => undefined);
    }
    return "all paid";
  }
  return { paid, run: () => ledger.run(step, work) };
}

for (const ifDiffers of ["refuse", "keep"] as const) {
  test(`the retry of a stated loop makes its declined item (${ifDiffers})`, async () => {
    const { paid, run } = await payouts(4, (seller) => seller === 2, { inLoop: true, ifDiffers });
    await assert.rejects(run(), { code: "unmet" });
    assert.deepEqual([await run(), paid], ["all paid", [1, 3, 4, 2]]);
  });

  test(`a loop that is not stated never finishes without its declined item (${ifDiffers})`, async () => {
    const { paid, run } = await payouts(4, (seller) => seller === 2, { ifDiffers });
    for (const delivery of [1, 2, 3]) await assert.rejects(run(), { code: "unmet" }, `delivery ${delivery}`);
    assert.deepEqual(paid, [1, 3, 4]);
  });
}

test("a loop of 3,000 items with 300 declines is unmet, and its retry makes those", async () => {
  const { paid, run } = await payouts(3_000, (seller) => seller % 10 === 0, { inLoop: true });
  await assert.rejects(run(), { code: "unmet" });
  assert.deepEqual([await run(), paid.length, new Set(paid).size], ["all paid", 3_000, 3_000]);
});

test("a loop's item needs a subject, and only a release is a rollback", async () => {
  const { step, stay } = await trip();
  await assert.rejects(ledger.perform(step, { ...stay, inLoop: true }), { code: "invalid", message: /subject/ });
  await assert.rejects(ledger.perform(step, { ...stay, rollback: true }), { code: "invalid", message: /cancel it with rollback/ });
});

for (const [first, second] of [["keep", "keep"], ["refuse", "keep"], ["keep_or_swap", "keep_or_swap"]] as const) {
  test(`a second mail to one slot is not dropped (${first}, then ${second})`, async () => {
    const { hotel, step, stay } = await trip();
    await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
      const welcome = { ...stay, request: "welcome", ifDiffers: first };
      await attempt.perform(welcome);
      await assert.rejects(attempt.perform({ ...stay, request: "invoice", ifDiffers: second }), { code: "differs", message: /one effect, keep it.*its own subject/ });
      assert.equal((await attempt.perform(welcome)).existed, true);
    });
    assert.equal(hotel.calls, 1);
  });
}

for (const ifDiffers of ["refuse", "keep"] as const) {
  test(`the first call in a slot does not make the second good (${ifDiffers})`, async () => {
    const { step, stay } = await trip();
    async function work(attempt: Attempt) {
      for (const request of ["welcome", "invoice"]) await attempt.perform({ ...stay, request, ifDiffers }).catch(() => undefined);
    }
    await assert.rejects(ledger.run(step, work), { code: "unmet" });
    const repeating = (attempt: Attempt) => work(attempt).then(() => attempt.perform({ ...stay, request: "welcome", ifDiffers }));
    await assert.rejects(ledger.run(step, repeating), { code: "unmet" });
  });
}

test("a retry's effect is kept for only one of its calls, in whichever order they come", async () => {
  for (const requests of [["welcome", "invoice"], ["invoice", "welcome"], ["invoice", "reminder"]]) {
    const { hotel, step, stay } = await trip();
    await assert.rejects(ledger.run(step, (attempt) => attempt.perform({ ...stay, request: "welcome" }).then(crash)), /crash/);
    await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
      const send = (request: unknown) => attempt.perform({ ...stay, request, ifDiffers: "keep" });
      for (const again of [1, 2]) assert.equal((await send(requests[0])).receipt, "room-1", `call ${again}`);
      await assert.rejects(send(requests[1]), { code: "differs" });
      const [item] = await attempt.performAll({ provider: hotel, effects: [{ intent: stay.intent, request: requests[1], ifDiffers: "keep" }], call: () => [] });
      assert.equal(item?.status === "rejected" && (item.reason as LedgerError).code, "differs");
    });
  }
});

test("a retry is declined the item that its step chose another for", async () => {
  const { hotel, step, stay } = await trip();
  const effects = [{ intent: stay.intent, request: "suite" }, { intent: { kind: "car" }, request: "van" }];
  async function work(attempt: Attempt) {
    const items = await attempt.performAll({ provider: hotel, effects, call: (grants) => Promise.all(grants.map(async (grant) => (grant.index === 0 ? new Declined("full") : hotel.book(grant)))) });
    assert.deepEqual(items.map((item) => (item.status === "rejected" ? (item.reason as LedgerError).code : "made")), ["not_performed", "made"]);
    await attempt.perform(stay);
  }
  await assert.rejects(ledger.run(step, (attempt) => work(attempt).then(crash)), /crash/);
  await ledger.run(step, work);
  assert.equal(hotel.calls, 2);
});

test("a retry books again what its step rolled back", async () => {
  const { hotel, step, stay } = await trip();
  const work = (pay: (grant: Grant) => Promise<string>) => async (attempt: Attempt) => {
    const room = await attempt.perform(stay);
    await attempt.perform({ ...stay, ...charging, amount: 300, call: pay }).catch(async (error: unknown) => {
      await attempt.cancel(room, { rollback: true });
      throw error;
    });
  };
  await assert.rejects(ledger.run(step, work(decline)), { code: "not_performed" });
  await ledger.run(step, work(hotel.book));
  assert.deepEqual([...hotel.rooms.values()], ["room-2", "room-3"]);
});

for (const guarded of [false, true]) {
  test(`a finished step of one call gives its receipt for 300 to no call for 450${guarded ? " that has a guard" : ""}`, async () => {
    const { step, stay } = await trip();
    const pay = (amount: number) => ledger.perform(step, { ...stay, ...charging, amount, before: guarded ? () => true : undefined });
    assert.deepEqual([await pay(300), await pay(300)], ["room-1", "room-1"]);
    await assert.rejects(pay(450), { code: "differs" });
  });
}

test("nor to one that has had to wait for that step to finish", async (t) => {
  const { hotel, step, stay } = await trip();
  const pay = (amount: number, call = stay.call) => ledger.perform({ ...step, leaseMs: 500 }, { ...stay, ...charging, amount, call });
  const { bridge } = (ledger as unknown as { parts: { bridge: { send(method: string): unknown } } }).parts;
  const send = t.mock.method(bridge, "send");
  let second: Promise<void> | undefined;
  await pay(300, async (grant) => {
    second = assert.rejects(pay(450), { code: "differs" });
    await eventually(() => send.mock.calls.filter((call) => call.arguments[0] === "begin").length > 2);
    return hotel.book(grant);
  });
  await second;
});
