// The SDK's part in the ledger's rules for changes, prices and loose ends.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Attempt, type Basis, type Claim, Confirmed, type Grant, idempotentCheck, type LedgerError, lookupCheck, Pending } from "intentledger";
import { eventually } from "./cluster.js";
import { charging, fixture } from "./hotel.js";

const { ledger, trip } = await fixture();
const crash = () => Promise.reject(new Error("crash"));

async function open() {
  const { hotel, step, stay, task } = await trip();
  const run = <T>(name: string, work: (attempt: Attempt) => Promise<T>, more = {}) => ledger.run({ ...step, step: name, ...more }, (attempt) => work(attempt).then(() => "done"));
  const room = (request: string, amount: number) => ({ ...stay, request, amount, purpose: "book" as const, currency: "usd", ifDiffers: "keep_or_swap" as const });
  const charge = { ...stay, ...charging, needs: [stay.intent], amount: ({ total }: Basis) => total, ifDiffers: "replace" as const };
  const standing = async () => (await ledger.standing(task)).effects.map(({ intent, amount }) => `${intent.kind} ${amount}`).sort();
  return { hotel, stay, task, run, room, charge, standing };
}

test("a retry keeps its own room, a later request swaps it, and a late retry is undone", async () => {
  const { hotel, run, room, standing } = await open();
  await assert.rejects(run("book", (attempt) => attempt.perform(room("harbour", 300)).then(crash)), /crash/);
  await assert.rejects(run("book", (attempt) => attempt.perform(room("garden", 320)).then(crash)), /crash/);
  assert.deepEqual(await standing(), ["lodging 300"]);
  await run("move", (attempt) => attempt.perform(room("station", 450)));
  const late = (more = {}) => run("book", (attempt) => attempt.perform(room("harbour", 300)), more);
  const refusal = (await late().catch((error: unknown) => error)) as LedgerError;
  assert.deepEqual([refusal.code, refusal.undone?.changedBy, hotel.calls], ["undone", ["move"], 2]);
  await late({ reopen: refusal });
  assert.deepEqual(await standing(), ["lodging 300"]);
});

test("of two swaps of one original, the second cancels nothing", async () => {
  const { task, run, room, standing } = await open();
  await run("book", (attempt) => attempt.perform(room("harbour", 300)));
  const [replaces] = (await ledger.standing(task)).effects;
  await run("one", (attempt) => attempt.perform({ ...room("station", 450), replaces, ifDiffers: "swap" }));
  await assert.rejects(run("two", (attempt) => attempt.perform({ ...room("garden", 320), replaces, ifDiffers: "swap" })), { code: "conflict" });
  assert.deepEqual(await standing(), ["lodging 450"]);
});

test("a retry repeats a part refund, however its subject is spelt and whichever base it names", async () => {
  const { hotel, stay, task, run } = await open();
  const intent = { kind: "lodging", subject: "O´Brien`s" };
  const work = async (attempt: Attempt) => {
    await attempt.perform({ ...stay, intent, purpose: "book", currency: "usd", amount: 300 });
    await attempt.perform({ ...stay, intent, purpose: "refund", key: "noise", amount: 80, of: (await ledger.standing(task)).effects[0] });
  };
  await assert.rejects(run("book", (attempt) => work(attempt).then(crash)), /crash/);
  await run("book", work, { requires: [intent] });
  assert.equal(hotel.calls, 2);
});

test("a call on an old view is refused, with its parallel calls, and may go on once told", async () => {
  const { run, room, charge, standing } = await open();
  await run("book", (attempt) => attempt.perform(room("harbour", 300)));
  await run("pay", async (payer) => {
    await run("move", (attempt) => attempt.perform(room("station", 450)));
    const results = await Promise.allSettled([payer.perform({ ...charge, amount: 300 }), payer.perform(charge)]);
    assert.deepEqual(results.map((result) => result.status === "rejected" && (result.reason as LedgerError).code), ["stale", "stale"]);
    await payer.perform(charge);
  });
  assert.deepEqual(await standing(), ["lodging 450", "payment 450"]);
});

test("a charge is priced before its claim, so that a budget and a check see its amount", async () => {
  const { stay, task, run, room, charge, standing } = await open();
  const repeated: unknown[] = [];
  const bank = { name: `bank-${task}`, check: idempotentCheck({ keyLifetimeMs: 3_600_000, repeat: (request) => repeated.push(request) }) };
  await ledger.setProvider(bank);
  await ledger.setTask(task, { budgets: { small: 100 } });
  const pay = ledger.protect({
    ...charging,
    provider: bank,
    needs: [stay.intent],
    amount: (_: object, { total }) => total,
    request: (_, { total }) => ({ cents: total }),
    call: async (_, grant) => grant.readToken().then(crash),
  });
  await run("book", async (attempt) => {
    await attempt.perform(room("harbour", 300));
    await assert.rejects(attempt.perform({ ...charge, budget: "small" }), { code: "over_budget" });
    await pay({});
  });
  assert.deepEqual([repeated, await standing()], [[{ cents: 300 }], ["lodging 300", "payment 300"]]);
});

test("the amount charged outlives a lost answer, and must be whole and fit the budget", async () => {
  const { hotel, stay, task, run, standing } = await open();
  await ledger.setTask(task, { budgets: { trip: 400 } });
  const costing = (amount: number) => ({ ...stay, budget: "trip", call: (grant: Grant) => (grant.charged(amount), hotel.book(grant).then(crash)) });
  await run("book", async (attempt) => {
    await assert.rejects(attempt.perform(costing(12.5)), { code: "invalid", message: /whole/ });
    await assert.rejects(attempt.perform(costing(5_000)), { code: "over_budget" });
    await attempt.perform(costing(310));
  });
  assert.deepEqual([hotel.calls, await standing()], [1, ["lodging 310"]]);
});

test("amounts of different budgets are never added", async () => {
  const { stay, task, run, charge } = await open();
  await ledger.setTask(task, { budgets: { yen: 50_000, euros: 10_000 } });
  await run("book", async (attempt) => {
    await attempt.perform({ ...stay, intent: { kind: "lodging", subject: "tokyo" }, budget: "yen", purpose: "book", currency: "jpy", amount: 30_000 });
    await attempt.perform({ ...stay, intent: { kind: "lodging", subject: "paris" }, budget: "euros", purpose: "book", currency: "eur", amount: 9_000 });
    await assert.rejects(attempt.perform(charge), { code: "invalid", message: /budgets/ });
    await attempt.perform({ ...charge, amount: 0, request: "on arrival" });
  });
  const { totals, totalsByBudget } = await ledger.standing(task);
  assert.deepEqual([totals, totalsByBudget.map(({ amount }) => amount).sort()], [{ lodging: NaN, payment: 0 }, [0, 30_000, 9_000]]);
});

test("a booking step may leave a stale charge to a payment step, whose replacement is shown earlier refunds", async () => {
  const { stay, task, run, room, charge, standing } = await open();
  await run("book", async (attempt) => {
    await attempt.perform(room("harbour", 300));
    await attempt.perform({ ...stay, ...charging, purpose: "refund", key: "goodwill", amount: 20, of: await attempt.perform(charge) });
  });
  await run("move", (attempt) => attempt.perform(room("station", 450)), { leaveUnfounded: true });
  assert.deepEqual((await ledger.getTask(task)).open.map(({ looseEnds }) => looseEnds), [["unfounded"]]);
  await run("repay", (attempt) => attempt.perform({ ...charge, net: true, amount: ({ total, refunded }) => total - refunded }));
  assert.deepEqual([await standing(), (await ledger.getTask(task)).open], [["lodging 450", "payment 430"], []]);
});

for (const covers of [false, true]) {
  test(`a cancel of an amended effect counts only if it looks at every part (${covers})`, async () => {
    const { hotel, stay, run } = await open();
    Object.assign(hotel, { cancel: (claim: Claim) => ({ outcome: "cancelled", amount: covers ? claim.amended.length : 0 }) });
    const cancelled = run("book", async (attempt) => attempt.cancel(await attempt.perform({ ...stay, request: "a cot", amends: await attempt.perform(stay) })));
    await (covers ? cancelled : assert.rejects(cancelled, { code: "kept" }));
  });
}

test("a pending receipt that a search finds again confirms a swap only if the search says so", async () => {
  const { hotel, run, room } = await open();
  let searches = 0;
  Object.assign(hotel, { check: lookupCheck(() => (searches++, ["room-2"])) });
  await run("book", (attempt) => attempt.perform(room("harbour", 300)));
  const swap = { ...room("station", 450), call: async (grant: Grant) => new Pending(await hotel.book(grant)) };
  await assert.rejects(run("move", (attempt) => attempt.perform(swap), { patienceMs: 0 }), { code: "unresolved" });
  await eventually(() => searches > 1);
  assert.deepEqual([...hotel.rooms.values()], ["room-1", "room-2"]);
  Object.assign(hotel, { check: lookupCheck(() => [new Confirmed("room-2")]) });
  await run("move", (attempt) => attempt.perform(swap));
  assert.deepEqual([...hotel.rooms.values()], ["room-2"]);
});

test("a retry is shown what an earlier attempt cancelled", async () => {
  const { run, room } = await open();
  await assert.rejects(run("book", async (attempt) => attempt.cancel(await attempt.perform(room("harbour", 300))).then(crash)), /crash/);
  await run("book", (attempt) => {
    assert.deepEqual(attempt.cancelledEarlier.map(({ request }) => request), ["harbour"]);
    assert.match(attempt.briefing, new RegExp(`cancelled.*${attempt.cancelledEarlier[0]?.token ?? "none"}`, "s"));
    return attempt.inherited();
  });
});

test("a guard lets a call through only with a plain yes", async () => {
  const { hotel, stay, run } = await open();
  await run("book", async (attempt) => {
    await assert.rejects(attempt.perform({ ...stay, before: () => Promise.resolve(false) }), { code: "not_performed" });
    for (const answer of [0, null, "no", { approved: false }]) await assert.rejects(attempt.perform({ ...stay, before: () => answer }), { code: "invalid", message: /before/ });
    assert.equal(hotel.calls, 0);
    await attempt.perform({ ...stay, before: () => true });
  });
});

test("a person accepts the loss of a room that its hotel has cancelled", async () => {
  const { task, run, room } = await open();
  await run("book", (attempt) => attempt.perform(room("harbour", 300)));
  const lost = await ledger.report((await ledger.standing(task)).effects[0]?.token ?? "", "ended");
  assert.deepEqual((await ledger.getTask(task)).open.map(({ looseEnds }) => looseEnds), [["lost"]]);
  await ledger.settle(lost, { outcome: "kept" }, "the traveller stays with friends");
  assert.deepEqual((await ledger.getTask(task)).open, []);
});
