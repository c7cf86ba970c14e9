// Money as its callers state it.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type Attempt, type Basis, Declined, type Effect, type Grant, Ledger, type LedgerError, type Provider } from "intentledger";
import { LocalLedger } from "intentledger/testing";
import { binary, eventually } from "./cluster.js";

const local = await LocalLedger.start({ binary });
after(() => local.close());
const { ledger } = local;
const [room, payment] = [{ kind: "lodging" }, { kind: "payment" }];
let trips = 0;

async function open() {
  const task = `trip-${++trips}`;
  const [hotel, bank] = [await local.fakeProvider(`hotel-${task}`), await local.fakeProvider(`bank-${task}`)];
  const book = (amount: number) => ({ intent: room, provider: hotel, purpose: "book", request: amount, amount, currency: "usd", ifDiffers: "replace", call: hotel.move }) as const;
  const pay = (terms: Partial<Effect<{ id: string }>>) => ({ intent: payment, provider: bank, request: "card", currency: "usd", call: bank.move, ...terms });
  const step = (name: string, ...effects: Effect<{ id: string }>[]) =>
    ledger.run({ task, step: name }, async (attempt) => {
      const made = [];
      for (const effect of effects) made.push((await attempt.perform(effect)).claim.token);
      return made;
    });
  const moves = async () => (await ledger.entries(task)).filter(({ kind }) => kind === "payment").map(({ purpose, paid, held }) => `${purpose} ${paid} ${held}`);
  return { task, bank, book, pay, step, moves };
}

const forRooms = { needs: [room], amount: ({ total }: Basis) => total };

test("a hold is captured, released and refunded, and the entries add up to the bank's books", async () => {
  const { task, bank, book, pay, step, moves } = await open();
  await step("hold", pay({ purpose: "hold", amount: 500 }), book(300));
  const held = await ledger.standing(task);
  assert.deepEqual([held.totals.payment, held.held.payment], [0, 500]);
  await step("capture", pay({ purpose: "capture", ...forRooms }), pay({ purpose: "release" }));
  await step("chat-1", pay({ purpose: "refund", key: "return-1", amount: 80 }));
  await step("chat-2", pay({ purpose: "refund", key: "return-1", amount: 80 }));
  await assert.rejects(step("chat-3", pay({ purpose: "refund", key: "return-1", amount: 90 })), { code: "differs" });
  await assert.rejects(step("chat-4", pay({ purpose: "refund", key: "return-2", amount: 221 })), { code: "conflict" });
  assert.deepEqual(await moves(), ["hold 0 500", "capture 300 -300", "release 0 -200", "refund -80 0"]);
  assert.deepEqual(bank.balance("usd"), { paid: 220, held: 0 });
  assert.deepEqual((await ledger.standing(task)).totalsByBudget.find(({ kind }) => kind === "payment"), { kind: "payment", budget: "", currency: "usd", amount: 220, held: 0, refunded: 80 });
  const entries = await ledger.entries(task);
  assert.deepEqual(await ledger.entries(task, { after: entries.at(-2)?.id }), entries.slice(-1));
});

test("a release of a whole hold is a success, and makes an earlier try good", async () => {
  const { task, bank, pay, step } = await open();
  await step("hold", pay({ purpose: "hold", amount: 500 }));
  const release = pay({ purpose: "release" });
  await ledger.run({ task, step: "release" }, (attempt) => attempt.perform({ ...release, call: () => Promise.reject(new Declined()) }).catch(() => attempt.perform(release)).then(() => "released"));
  assert.deepEqual(bank.balance("usd"), { paid: 0, held: 0 });
});

test("a refund that was made outside is recorded once, and is not charged again", async () => {
  const { task, bank, book, pay, step } = await open();
  const [, charge = ""] = await step("book", book(300), pay({ purpose: "charge", ...forRooms }));
  for (const delivery of [1, 2]) assert.equal((await ledger.record(charge, "refund", { key: "re_1", amount: 20 })).paid, 280, `delivery ${delivery}`);
  await step("move", book(450), pay({ purpose: "charge", ...forRooms, ifDiffers: "replace" }));
  assert.deepEqual([bank.balance("usd").paid, (await ledger.standing(task)).totals.payment], [430, 430]);
});

test("a price that was lowered outside is recorded as an add below 0", async () => {
  const { pay, step } = await open();
  const [charge = ""] = await step("pay", pay({ purpose: "charge", amount: 300 }));
  assert.equal((await ledger.record(charge, "add", { key: "adj_1", amount: -50 })).paid, 250);
});

test("a caught refusal of a refund finishes no step", async () => {
  const { task, pay, step } = await open();
  await step("pay", pay({ purpose: "charge", amount: 100 }));
  const apologize = (attempt: Attempt) => attempt.perform(pay({ purpose: "refund", key: "return-1", amount: 101 })).then(() => "refunded", () => "sorry");
  await assert.rejects(ledger.run({ task, step: "refund" }, apologize), { code: "unmet" });
});

test("a declined refund is made good only by the same refund", async () => {
  const { task, pay, step } = await open();
  await step("pay", pay({ purpose: "charge", amount: 100 }));
  const refund = (key: string) => pay({ purpose: "refund", key, amount: 10 });
  await ledger.run({ task, step: "refund" }, async (attempt) => {
    await assert.rejects(attempt.perform({ ...refund("return-1"), call: () => Promise.reject(new Declined()) }), { code: "not_performed" });
    await attempt.perform(refund("return-2"));
    await assert.rejects(attempt.finish(), { code: "unmet", message: /return-1/ });
    await attempt.perform(refund("return-1"));
  });
});

test("two currencies are never added, and a key that a model left out is refused", async () => {
  const { task, bank, book, pay, step } = await open();
  const stays = [["tokyo", 30_000, "jpy"], ["paris", 200, "eur"]] as const;
  await step("book", ...stays.map(([subject, amount, currency]) => ({ ...book(amount), intent: { ...room, subject }, currency })));
  await assert.rejects(step("pay", pay({ purpose: "charge", ...forRooms })), { code: "invalid", message: /currencies/ });
  const refund = ledger.protect({ intent: payment, provider: bank, purpose: "refund", key: ({ id }: { id?: string }) => id as string, amount: 5, call: (_, grant) => bank.move(grant) });
  await assert.rejects(ledger.run({ task, step: "refund" }, () => refund({})), { code: "invalid", message: /key/ });
});

for (const at of ["before_call", "after_call", "after_commit"] as const) {
  test(`a refund whose worker crashes ${at} is made once`, async () => {
    const { task, bank, pay, step } = await open();
    await step("pay", pay({ purpose: "charge", amount: 300 }));
    const refund = pay({ provider: bank.name, purpose: "refund", key: "return-1", amount: 80 });
    await local.crashAndRetry((client) => client.run({ task, step: "refund" }, (attempt) => attempt.perform(refund).then(() => "refunded")), 1, 2, { at });
    assert.equal(bank.balance("usd").paid, 220);
  });
}

test("a room that is not paid for by the deadline is listed, and a hold is no payment", async () => {
  const { task, book, pay, step } = await open();
  await ledger.setTask(task, { deadline: { requires: [payment], withinMs: 500 } });
  await step("book", book(300), pay({ purpose: "hold", amount: 300 }));
  await eventually(async () => (await ledger.getTask(task)).open.some(({ looseEnds }) => looseEnds.includes("overdue")));
  const { deadline, overdue } = await ledger.getTask(task);
  assert.deepEqual([deadline?.otherwise, overdue], ["list", [payment]]);
});

test("a step that is released short of what it requires has its room listed at once", async () => {
  const { task, book } = await open();
  await assert.rejects(ledger.run({ task, step: "book", requires: [payment] }, (attempt) => attempt.perform(book(300)).then(() => assert.fail("declined"))), /declined/);
  assert.deepEqual((await ledger.getTask(task)).open.map(({ looseEnds, stoppedStep }) => [looseEnds, stoppedStep]), [[["step_died"], "book"]]);
});

test("an observer lets follow-ups go out, records them, and counts a second refund of one return", async () => {
  const { task, bank, pay, moves } = await open();
  await using observer = new Ledger({ addrs: local.address, observeOnly: true, warn: () => undefined });
  const refund = { purpose: "refund", key: "return-1", amount: 80 } as const;
  const calls = [{ purpose: "hold", amount: 500 }, { purpose: "capture", amount: 300 }, { purpose: "release" }, refund, refund] as const;
  for (const [step, terms] of calls.entries()) await observer.run({ task, step: String(step) }, (attempt) => attempt.perform(pay(terms)).then(() => undefined));
  await observer.run({ task: `${task}-unknown`, step: "refund" }, (attempt) => attempt.perform({ ...pay(refund), call: ({ readToken }) => readToken().then((id) => ({ id })) as Promise<{ id: string }> }));
  await eventually(() => observer.observed.unjudged === 1 && observer.observed.repeat === 1);
  assert.deepEqual([observer.observed.granted, bank.balance("usd")], [4, { paid: 140, held: 0 }]);
  assert.deepEqual(await moves(), ["hold 0 500", "capture 300 -300", "release 0 -200", "refund -80 0"]);
});

test("a guard can pause its step", async () => {
  const { task, bank, pay } = await open();
  const charge = (approval?: string) =>
    ledger.run({ task, step: "pay", approval, patienceMs: 0 }, (attempt) => attempt.perform(pay({ purpose: "charge", amount: 300, before: () => attempt.ask("Pay 300?") })).then(() => "paid"));
  const paused = await charge().then(() => assert.fail("it did not pause"), (error: unknown) => error as LedgerError);
  assert.deepEqual([paused.code, await charge(paused.approval), bank.balance("usd").paid], ["paused", "paid", 300]);
});

test("two chats that word one return differently refund it once", async () => {
  const { task, bank, pay, step } = await open();
  await step("pay", pay({ purpose: "charge", amount: 300 }));
  for (const chat of ["web", "phone"]) {
    const refund = ledger.protect({ name: chat, intent: payment, provider: bank, purpose: "refund", key: "return-1", amount: 80, call: (_: string, grant) => bank.move(grant) });
    await ledger.run({ task, step: chat }, () => refund(`the customer asked by ${chat}`));
  }
  assert.equal(bank.balance("usd").paid, 220);
});

test("a second job under one name is not handed the first one's result", async () => {
  const { task } = await open();
  const job = (shop: string) => ledger.run({ task, step: "pay", input: { shop } }, () => shop);
  assert.deepEqual([await job("north"), await job("north")], ["north", "north"]);
  await assert.rejects(job("south"), { code: "conflict" });
});

test("an approval holds only for the room that it was asked about", async () => {
  const { task, bank, book, pay, step } = await open();
  const charge = (approval?: string) =>
    ledger.run({ task, step: "pay", approval }, async (attempt) => (approval ? attempt.perform(pay({ purpose: "charge", ...forRooms })).then(() => "paid") : attempt.pause()));
  const ask = () => charge().then(() => assert.fail("it did not pause"), (error: unknown) => (error as LedgerError).approval);
  await step("book", book(300));
  const first = await ask();
  await step("move", book(900));
  for (const delivery of [1, 2]) await assert.rejects(charge(first), { code: "stale" }, `delivery ${delivery}`);
  assert.deepEqual([await charge(await ask()), bank.balance("usd").paid], ["paid", 900]);
});

test("a check is handed a refund with the amount of its grant", async () => {
  const sent: number[] = [];
  const provider: Provider = {
    name: "bank-that-repeats",
    kind: "idempotent",
    check: ({ amount, token }) => {
      sent.push(amount);
      return { outcome: "exists", receipt: token };
    },
  };
  await ledger.setProvider(provider);
  const lost = async (grant: Grant) => {
    sent.push(grant.amount);
    throw new Error(`no answer to ${await grant.readToken()}`);
  };
  const total = await ledger.run({ task: `trip-${++trips}`, step: "refund" }, async (attempt) => {
    await attempt.perform({ intent: payment, provider, purpose: "charge", currency: "usd", amount: 300, request: "pay", call: async (grant) => await grant.readToken() });
    return (await attempt.perform({ intent: payment, provider, purpose: "refund", key: "return-1", amount: 80, request: "refund", call: lost })).claim.amount;
  });
  assert.deepEqual([sent, total], [[80, 80], 220]);
});

test("a cancel that posts the earlier parts as JSON has undone them", async (t) => {
  const { task } = await open();
  const provider = { name: `poster-${task}`, cancel: ({ amended }: { amended: unknown }) => ({ outcome: "cancelled" as const, receipt: JSON.stringify({ parts: amended }) }) };
  await ledger.setProvider(provider);
  const worker = ledger.serve(provider);
  t.after(() => worker.stop());
  await ledger.run({ task, step: "pay" }, async (attempt) => {
    const part = { intent: payment, provider, request: "card", currency: "usd", amount: 100, call: async (grant: Grant) => await grant.readToken() };
    await attempt.perform({ ...part, purpose: "charge" });
    await attempt.cancel((await attempt.perform({ ...part, purpose: "add", key: "night" })).claim.token);
  });
  assert.deepEqual((await ledger.standing(task)).effects, []);
});
