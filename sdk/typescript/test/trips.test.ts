import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { advising, type Claim, Confirmed, Declined, EndedAtProvider, type Grant, idempotentCheck, type Item, type LedgerError, lookupCheck, Pending, type Provider } from "intentledger";
import { eventually } from "./cluster.js";
import { charging, fixture, never } from "./hotel.js";

const { ledger, trip, warnings } = await fixture();
const payment = { ...charging, request: "card" };
const guests = ["ann", "bob", "eve"].map((subject) => ({ intent: { kind: "lodging", subject }, request: subject }));

function outcomes(results: PromiseSettledResult<{ receipt: unknown }>[]): unknown[] {
  return results.map((result) => (result.status === "fulfilled" ? result.value.receipt : (result.reason as LedgerError).code));
}

test("a charge waits for the booking under way beside it, and sees its actual amount", async () => {
  const { hotel, step, stay } = await trip();
  await ledger.run(step, async (attempt) => {
    let charge: Promise<{ receipt: unknown }> | undefined;
    const call = async (grant: Grant) => {
      charge = attempt.perform({ ...payment, provider: hotel, needs: [stay.intent], call: ({ needs }) => needs.map(({ amount }) => amount) });
      await setTimeout(100);
      grant.charged(310);
      return hotel.book(grant);
    };
    await attempt.perform({ ...stay, purpose: "book", currency: "usd", amount: 300, call });
    assert.deepEqual((await charge)?.receipt, [310]);
  });
});

test("a model is told of a missing booking and of a stale charge", async () => {
  const { hotel, step, stay, task } = await trip();
  const pay = advising(ledger.protect({ ...charging, name: "pay", provider: hotel, needs: [stay.intent], call: (_: object, grant) => hotel.book(grant) }));
  await ledger.run(step, async (attempt) => {
    assert.match(await pay({}), /^Not done: something else must be done first.*lodging/);
    await attempt.perform(stay);
    assert.equal(await pay({}), "room-2");
    const suite = await attempt.perform({ ...stay, request: "suite", ifDiffers: "swap" });
    assert.match(await pay({}), /already stands, but something that it was for has gone/);
    const refusal = (await attempt.finish().catch((error: unknown) => error)) as LedgerError;
    assert.equal(refusal.code, "unfounded");
    assert.match(refusal.advice ?? "", /^Not finished: .*\n- <data>payment/);
    const paid = await attempt.keep(refusal.claims[0] ?? "", { needs: [suite] });
    assert.deepEqual((await ledger.standing(task)).effects.find(({ token }) => token === paid.token)?.needs, [suite.claim.token]);
  });
});

test("what names no effect is refused before any call", async () => {
  const { hotel, step, stay } = await trip();
  const tool = { ...charging, name: "pay", provider: hotel, call: (_: { token?: string }, grant: Grant) => hotel.book(grant) };
  await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
    for (const bad of [{ needs: [""] }, { needs: "abc" }, { needs: [null] }, { replaces: {} }, { amends: 7 }, { amends: "a", ifDiffers: "swap" }, { onLoss: "refund" }]) {
      await assert.rejects(attempt.perform({ ...stay, ...(bad as object) }), { code: "invalid" }, JSON.stringify(bad));
    }
    await assert.rejects(ledger.protect({ ...tool, amends: ({ token }) => token as string })({}), { code: "invalid", message: /amends/ });
    await assert.rejects(attempt.performAll({ provider: hotel, effects: [{ ...payment, amends: "a" } as never], call: () => [] }), { code: "invalid" });
  });
  await assert.rejects(ledger.report("a", "failed" as never), { code: "invalid", message: /confirmed, ended, undo_failed/ });
  assert.equal(hotel.calls, 0);
});

test("a swap whose old booking stays says that the new one stands", async () => {
  const { hotel, step, stay } = await trip();
  Object.assign(hotel, { cancel: () => ({ outcome: "kept" }) });
  await ledger.run(step, async (attempt) => {
    await attempt.perform(stay);
    const error = (await attempt.perform({ ...stay, request: "suite", ifDiffers: "swap" }).catch((thrown: unknown) => thrown)) as LedgerError;
    assert.deepEqual([error.code, error.made?.receipt, error.claims[0]?.state], ["kept", "room-2", "duplicate"]);
    assert.match(error.advice ?? "", /^The new one was made.* so both stand/);
  });
});

test("a pending swap that outlasts the patience keeps the old room, and its retry completes it", async () => {
  const { hotel, step, stay } = await trip();
  let confirmed = false;
  Object.assign(hotel, { check: lookupCheck(() => [confirmed ? new Confirmed("room-2") : new Pending("room-2")]) });
  const old = await ledger.run(step, async (attempt) => (await attempt.perform(stay)).claim.token);
  const swap = (patienceMs: number) =>
    ledger.run({ ...step, step: "change", patienceMs }, async (attempt) => {
      const call = async (grant: Grant) => new Pending(await hotel.book(grant));
      return (await attempt.perform({ ...stay, request: "suite", replaces: old, ifDiffers: "swap", call })).receipt;
    });
  const error = (await swap(200).catch((thrown: unknown) => thrown)) as LedgerError;
  assert.deepEqual([error.code, error.parked, hotel.rooms.size], ["unresolved", false, 2]);
  confirmed = true;
  await ledger.report(error.claims[0]?.token ?? "", "confirmed");
  assert.equal(await swap(60_000), "room-2");
  assert.deepEqual([...hotel.rooms.values()], ["room-2"]);
});

test("a replacement by token that fails says what was cancelled, and it is no longer inherited", async () => {
  const { step, stay } = await trip();
  await assert.rejects(ledger.run(step, (attempt) => attempt.perform(stay).then(() => Promise.reject(new Error("retry")))));
  await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
    const [old] = await attempt.inherited();
    const replacing = attempt.perform({ ...stay, intent: { kind: "lodging", subject: "bob" }, replaces: old, call: () => Promise.reject(new Declined()) });
    await assert.rejects(replacing, (error: LedgerError) => error.code === "not_performed" && error.cancelled?.receipt === "room-1");
    assert.deepEqual(await attempt.inherited(), []);
  });
});

test("a replacement that is aborted while it waits cancels nothing", async () => {
  const { hotel, step, stay } = await trip();
  await ledger.run(step, async (attempt) => {
    const room = await attempt.perform(stay);
    const debit = await attempt.perform({ ...payment, provider: hotel, call: () => new Pending("debit") });
    const replacing = attempt.perform({ ...stay, replaces: room, needs: [debit], signal: AbortSignal.timeout(200) });
    await assert.rejects(replacing, { name: "TimeoutError" });
    await ledger.report(debit.claim.token, "confirmed");
    assert.equal((await attempt.keep(room)).state, "committed");
  });
  assert.deepEqual([...hotel.rooms.values()], ["room-1"]);
});

test("a repeat that is answered pending stays pending, is not sent again, and ends when a search says so", async () => {
  const { step, task } = await trip();
  const seen = { repeats: 0, failed: false };
  const check = idempotentCheck({
    keyLifetimeMs: 3_600_000,
    repeat: () => new Pending(`debit-${++seen.repeats}`),
    search: () => (seen.failed ? Promise.reject(new EndedAtProvider()) : []),
  });
  const bank = { name: `bank-${task}`, check, pendingCheckMs: 20 };
  await ledger.setProvider(bank);
  await ledger.run(step, async (attempt) => {
    const call = ({ readToken }: Grant) => readToken().then(() => Promise.reject(new Error("lost")));
    const { receipt, claim } = await attempt.perform<string>({ ...payment, provider: bank, call: async (grant) => call(grant) });
    assert.deepEqual([receipt, claim.pending], ["debit-1", true]);
  });
  seen.failed = true;
  await eventually(async () => (await ledger.standing(task)).effects.length === 0);
  assert.equal(seen.repeats, 1);
});

const bareChecks = { "a search": lookupCheck(() => ["debit, processing"]), "a check": () => ({ outcome: "exists", receipt: "debit, processing" }) as const };
for (const [name, bare] of Object.entries(bareChecks)) {
  test(`a bare receipt from ${name} leaves an effect pending, and the worker says what to return`, async () => {
    const { step, task } = await trip();
    const bank: Provider = { name: `bank-${task}`, check: bare, pendingCheckMs: 20 };
    await ledger.setProvider(bank);
    await ledger.perform(step, { ...payment, provider: bank, call: async ({ readToken }) => new Pending(await readToken()) });
    const isPending = async () => (await ledger.standing(task)).effects[0]?.pending;
    let checks = 0;
    bank.check = (claim, signal) => (checks++, bare(claim, signal));
    await eventually(async () => checks > 1 || !(await isPending()));
    assert.equal(await isPending(), true);
    assert.match(warnings.find((warning) => warning.includes(bank.name)) ?? "", /return new Confirmed/);
    bank.check = name === "a search" ? lookupCheck(() => [new Confirmed("debit")]) : () => ({ outcome: "exists", receipt: "debit", pending: false });
    await eventually(async () => !(await isPending()));
  });
}

test("a cancel's key stays the same for its repeats, and is new once it has failed", async () => {
  const { hotel, step, stay } = await trip();
  const keys: string[] = [];
  Object.assign(hotel, { cancel: ({ cancelKey }: Claim) => ({ outcome: keys.push(cancelKey) === 1 ? "unknown" : "cancelled" }) });
  const token = await ledger.run(step, async (attempt) => (await attempt.perform({ ...stay, ...charging, amount: 300 })).claim.token);
  const cancel = (name: string) => ledger.run({ ...step, step: name }, async (attempt) => (await attempt.cancel(token)).state);
  await cancel("refund");
  await ledger.report(token, "undo_failed");
  await cancel("refund again");
  assert.deepEqual(keys, [`${token}-cancel-0`, `${token}-cancel-0`, `${token}-cancel-1`]);
});

test("each item of a batch has its own outcome, and a gap is not a receipt", async () => {
  const { hotel, step } = await trip();
  await ledger.run(step, async (attempt) => {
    const some = async ([ann, bob]: Item[]) => [await hotel.book(ann as Item), await hotel.book(bob as Item).then(() => new Error("lost")), undefined];
    assert.deepEqual(outcomes(await attempt.performAll({ provider: hotel, effects: guests, call: some })), ["room-1", "room-2", "not_performed"]);
    const rest = (items: Item[]) => items.map(({ index }) => `item-${index}`);
    assert.deepEqual(outcomes(await attempt.performAll({ provider: hotel, effects: guests, call: rest })), ["room-1", "room-2", "item-2"]);
  });
});

test("a batch that reads one token late has sent them all", async () => {
  const { step, task } = await trip();
  const bank = { name: `bank-${task}`, keysPerItem: true, check: idempotentCheck({ keyLifetimeMs: 3_600_000, repeat: () => "repeated" }) };
  await ledger.setProvider(bank);
  const call = async ([first]: Item[]) => {
    await setTimeout(200); // The ledger is told that the tokens are unread.
    await first?.readToken();
    throw new Error("lost");
  };
  const results = await ledger.run(step, async (attempt) => outcomes(await attempt.performAll({ provider: bank, effects: guests, call })));
  assert.deepEqual(results, ["repeated", "repeated", "repeated"]);
});

test("a batch with a member that differs sends nothing, and holds no slot", async () => {
  const { hotel, step, stay, task } = await trip();
  await ledger.run({ ...step, allowUndone: true }, async (attempt) => {
    await attempt.perform({ ...stay, ...guests[1], request: "suite" });
    await assert.rejects(attempt.performAll({ provider: hotel, effects: guests, call: never }), { code: "differs" });
    assert.deepEqual((await ledger.getTask(task)).open, []);
  });
});

test("what stands is added up over pages, under any kind", async () => {
  const { hotel, step, task } = await trip();
  await ledger.run(step, async (attempt) => {
    for (let batch = 0; batch < 12; batch++) {
      const effects = Array.from({ length: 50 }, (_, i) => ({ intent: { kind: "__proto__", subject: `${batch}-${i}` }, request: i, amount: 2 }));
      await attempt.performAll({ provider: hotel, effects, call: (items) => items.map(() => "seat") });
    }
  });
  const { effects, totals } = await ledger.standing(task);
  assert.deepEqual([effects.length, Object.entries(totals)], [600, [["__proto__", 1_200]]]);
});
